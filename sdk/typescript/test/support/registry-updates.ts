/** Registry updates that a test signs itself. */

import { CONTROL_LANE, type Hex, type SecretKey } from "@veract/sdk";
import { hashBlockHeader, hashVote } from "../../src/protocol/certificate.js";
import type { Decoded } from "../../src/protocol/codec.js";
import {
  hashCommand,
  hashRegistryRecord,
  type registryUpdateCodec,
} from "../../src/protocol/registry.js";

export type RegistryUpdate = Decoded<typeof registryUpdateCodec>;

/** Returns the records from version 1 on in which `administrator` commands `changes`. */
export async function signCommands(
  networkId: Hex,
  administrator: SecretKey,
  changes: Parameters<typeof hashCommand>[0]["change"][],
): Promise<RegistryUpdate["records"]> {
  const records: RegistryUpdate["records"] = [];
  let previous = networkId;
  for (const change of changes) {
    const command = { kind: "command", sequence: BigInt(records.length), change } as const;
    const signature = await administrator.signDigest(networkId, hashCommand(command));
    const record = { previous, change: { ...command, signature } };
    records.push(record);
    previous = hashRegistryRecord(record);
  }
  return records;
}

/** Returns the update in which the nodes of `keys` certify `records` as the replica set `membership`. */
export async function certifyRecords(
  networkId: Hex,
  records: RegistryUpdate["records"],
  membership: number,
  keys: Map<number, SecretKey>,
): Promise<RegistryUpdate> {
  const position = { lane: CONTROL_LANE, height: 1n, term: 1n, membership };
  const header = {
    metadata: { ...position, time: 0n, registryVersion: BigInt(records.length) },
    recordsRoot: records.map((record) => hashRegistryRecord(record)).at(-1) ?? networkId,
    shardDigests: [],
  };
  const vote = { ...position, root: hashBlockHeader(header) };
  const signatures = await Promise.all(
    [...keys].map(async ([signer, key]) => ({
      signer,
      signature: await key.signDigest(networkId, hashVote(vote)),
    })),
  );
  const location = { recordCount: 1, recordIndex: 0, recordPath: [], header };
  return {
    baseVersion: 0n,
    records,
    proof: { ...location, lanePath: [], vote, signatures, cut: null },
  };
}
