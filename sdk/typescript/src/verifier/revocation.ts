/**
 * Whether a fraud proof has revoked the state from which a replay starts.
 *
 * A revocation spares the checkpoints that were counted after it. No compute unit signs when that
 * was, so a segment that depends on such a checkpoint holds its certified record.
 */

import { ensure, UnavailableError } from "../errors.js";
import { areBytesEqual, concatenateBytes, type Hex } from "../protocol/bytes.js";
import {
  checkRecordProof,
  defineRecordHash,
  recordProofCodec,
  RecordTag,
} from "../protocol/certificate.js";
import { decode, defineStruct, encode, u64 } from "../protocol/codec.js";
import { processIdCodec } from "../protocol/hash.js";
import { getShard } from "../protocol/message.js";
import type { Conviction, Registry } from "../protocol/registry.js";
import { runChecks } from "../protocol/signatures.js";
import {
  type CountedCheckpoint,
  countedCheckpointCodec,
  type Parent,
} from "../protocol/statements.js";
import type { ReplayOptions } from "./replay.js";

/** The tag and version of a segment's object that holds a certified checkpoint. */
const RECORD_PREFIX = ["C".charCodeAt(0), 1];

const certifiedCheckpointCodec = defineStruct({
  counted: countedCheckpointCodec,
  proof: recordProofCodec,
});
const hashCheckpointRecord = defineRecordHash(RecordTag.checkpoint, countedCheckpointCodec);

/** A checkpoint on which a replay depends. `counted` is the proof's own copy of it. */
export interface Dependency {
  parent: Parent;
  counted?: CountedCheckpoint;
}

/** Returns the verified record of the checkpoint `parent`, if `objects` hold it. */
async function findCheckpointRecord(
  registry: Registry,
  objects: Uint8Array[],
  process: Hex,
  { slot, stateRoot }: Parent,
): Promise<CountedCheckpoint | undefined> {
  const prefix = concatenateBytes([
    RECORD_PREFIX,
    encode(processIdCodec, process),
    encode(u64, slot),
  ]);
  const object = objects.find((bytes) => areBytesEqual(bytes.subarray(0, prefix.length), prefix));
  if (!object) return undefined;
  const { counted, proof } = decode(
    certifiedCheckpointCodec,
    object.subarray(RECORD_PREFIX.length),
  );
  const lane = registry.getLane(getShard(process));
  await runChecks(registry, (context) =>
    checkRecordProof(context, proof, hashCheckpointRecord(counted), lane),
  );
  return counted.checkpoint.stateRoot === stateRoot ? counted : undefined;
}

/** Returns the last of `convictions` that revoked the checkpoints of `process` at `slot`. */
function findLastRevocation(
  convictions: readonly Conviction[],
  process: Hex,
  slot: bigint,
): Conviction | undefined {
  return convictions.findLast(
    ({ revokedCheckpoint: revoked }) => revoked?.process === process && revoked.slot <= slot,
  );
}

/** Returns the convictions of `registry`, followed by the others that the reader knows. */
export function listConvictions(
  registry: Registry,
  { knownConvictions = [] }: ReplayOptions,
): Conviction[] {
  const proofs = new Set(registry.convictions.map(({ proof }) => proof));
  const later = knownConvictions.flatMap((conviction) => {
    if (conviction.version > registry.version) return [conviction];
    // The version of another history is not comparable, so no record of `registry` counts as later.
    return proofs.has(conviction.proof) ? [] : [{ ...conviction, version: registry.version + 1n }];
  });
  return [...registry.convictions, ...later];
}

/**
 * Whether the signatures alone show that `counted` descends from no checkpoint that the conviction
 * revoked. Only a threshold of signers includes an honest one.
 *
 * An honest signer names its true parent. It also signs only as a member, so it knew `version` if
 * it first joined the committee then or later.
 */
function hasUnaffectedQuorum(
  registry: Registry,
  counted: CountedCheckpoint,
  { version, culprits }: Conviction,
): boolean {
  const { process, parent } = counted.checkpoint;
  const hasUnrevokedParent =
    !parent || !findLastRevocation(registry.convictions, process, parent.slot);
  const committees = registry.listCommittees(getShard(process));
  const unaffected = counted.signatures.filter(({ signer }) => {
    const first = committees.find(({ members }) => members.includes(signer));
    const isLater = first !== undefined && first.version >= version;
    return (hasUnrevokedParent || isLater) && !culprits.includes(signer);
  });
  return unaffected.length >= registry.getThreshold(getShard(process));
}

/** Checks that a checkpoint of `process` is not revoked, with the records among `objects`. */
export async function checkUnrevoked(
  registry: Registry,
  objects: Uint8Array[],
  process: Hex,
  { parent, counted }: Dependency,
  options: ReplayOptions,
): Promise<void> {
  const conviction = findLastRevocation(listConvictions(registry, options), process, parent.slot);
  if (!conviction) return;
  const { version, proof, revokedCheckpoint } = conviction;
  const record = await findCheckpointRecord(registry, objects, process, parent);
  ensure(
    registry.version >= version &&
      [record, counted].every((copy) => !copy || copy.registryVersion >= version),
    `fraud proof ${proof} revoked the checkpoint at slot ${parent.slot}`,
  );
  if (record) return;
  if (
    !revokedCheckpoint?.requiresRecords &&
    counted &&
    hasUnaffectedQuorum(registry, counted, conviction)
  )
    return;
  throw new UnavailableError(
    `registry version ${version} revoked the checkpoints of process ${process} at slot ${parent.slot}, and the file does not prove that its start was counted later; export it again`,
  );
}
