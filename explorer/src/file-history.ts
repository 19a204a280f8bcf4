/** Asks the serving node whether a recovery has ended the history of a proof file. */

import { Client, type Conviction, type FileHistory, type Genesis, type Verdict } from "@veract/sdk";
import {
  findEndedHistory,
  findOngoingHistory,
} from "../../sdk/typescript/src/client/file-history.js";
import { isRecordLost } from "./history.js";
import { getGatewayUrl, isServedNetwork, listKnownConvictions } from "./network.js";

/** Files verify without the node, so a dead one delays them by no more than this. */
const REQUEST_TIMEOUT_MS = 3000;

/** What the serving node has shown of its network. */
export interface NetworkState {
  client: Client;
  recoveryEpoch: bigint;
  convictions: readonly Conviction[];
  /** Whether a storage majority has confirmed that no later record exists. */
  isConfirmed: boolean;
}

/** Unlike the client of the other pages, it is replaced when a recovery loses its records. */
let sharedClient: Promise<Client> | undefined;

/** Returns undefined, and makes no request, unless a node of the network of `genesis` serves this page. */
export async function loadNetworkState(genesis: Genesis): Promise<NetworkState | undefined> {
  if (!isServedNetwork(genesis)) return undefined;
  const isNew = !sharedClient;
  const options = { genesis, gatewayUrls: [getGatewayUrl()], timeoutMs: REQUEST_TIMEOUT_MS };
  const client = await (sharedClient ??= Client.create(options));
  let isConfirmed = true;
  try {
    await client.getCurrentRegistry();
  } catch (error) {
    isConfirmed = false;
    if (isRecordLost(error) && !isNew) {
      sharedClient = undefined;
      return loadNetworkState(genesis);
    }
  }
  const { recoveryEpoch } = client.registry;
  return { client, recoveryEpoch, convictions: listKnownConvictions(client), isConfirmed };
}

/** Returns whether a verdict under `state` may differ from one under `previous`. */
export function hasStateChanged(previous: NetworkState, state: NetworkState): boolean {
  return (
    state.recoveryEpoch !== previous.recoveryEpoch ||
    state.convictions.length !== previous.convictions.length ||
    (state.isConfirmed && !previous.isConfirmed)
  );
}

export async function findFileHistory(
  state: NetworkState | undefined,
  verdict: Verdict,
): Promise<FileHistory> {
  if (!state) return "unchecked";
  // Epochs order histories. Versions do not, because a restore can lose records.
  if (verdict.recoveryEpoch < state.recoveryEpoch) return findEndedHistory(state.client, verdict);
  return state.isConfirmed && verdict.recoveryEpoch === state.recoveryEpoch
    ? findOngoingHistory(state.client, verdict)
    : "unchecked";
}
