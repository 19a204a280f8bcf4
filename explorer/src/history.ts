/** Notices that the network no longer has the history from which this page has shown and cached data. */

import { RESTORE_REMEDY } from "../../sdk/typescript/src/protocol/registry.js";
import { type Content, renderButton, renderHeading, renderNotice } from "./dom.js";
import { getClient } from "./network.js";

const CHECK_INTERVAL_MS = 1000;

export function waitForNextCheck(): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, CHECK_INTERVAL_MS));
}

/** Returns whether `error` says that the network has lost a record of a client's registry. */
export function isRecordLost(error: unknown): boolean {
  return String(error).includes(RESTORE_REMEDY);
}

/**
 * Resolves after a recovery, or once another network has the serving node's address. Until then it
 * calls `onCheck` after each check, which may have found convictions.
 */
export async function waitForHistoryChange(
  isWatching: () => boolean,
  onCheck: () => Promise<void>,
): Promise<void> {
  let firstEpoch: bigint | undefined;
  const hasChanged = async (): Promise<boolean> => {
    const client = await getClient();
    const report = (await client.fetchUnverified({
      path: "registry",
      query: { after_version: 2n ** 63n },
    })) as { network_id: string };
    if (report.network_id !== client.registry.networkId) return true;
    const { recoveryEpoch } = await client.refreshRegistry();
    return recoveryEpoch !== (firstEpoch ??= recoveryEpoch);
  };
  // Other failures are outages, which the pages report.
  while (!(isWatching() && (await hasChanged().catch(isRecordLost)))) {
    await onCheck();
    await waitForNextCheck();
  }
}

export function renderHistoryChange(): Content[] {
  return [
    renderHeading("Outdated page"),
    renderNotice(
      "failure",
      "The history of this network has changed",
      "It was restored from a backup or replaced, and may no longer have what this page showed.",
      renderButton("Show the current history", () => location.reload()),
    ),
  ];
}
