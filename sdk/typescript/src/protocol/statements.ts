/** What compute units sign. */

import { ensure } from "../errors.js";
import { controllerCodec, isFailure, statusCodec } from "./body.js";
import type { Hex } from "./bytes.js";
import {
  bool,
  bytes,
  type Codec,
  type Decoded,
  defineList,
  defineOption,
  defineStruct,
  defineUnion,
  text,
  u16,
  u64,
} from "./codec.js";
import {
  cascadeIdCodec,
  defineHash,
  hashCodec,
  HashTag,
  processIdCodec,
  publicKeyCodec,
} from "./hash.js";
import { computeProvenRoot, definePruned, type Pruned } from "./merkle.js";
import { bodyCodec, getShard } from "./message.js";
import { bindOrigin, hasOriginsCodec, type Origins, originsCodec, parentCodec } from "./origin.js";
import { type Premise, premiseCodec } from "./premise.js";
import type { Registry } from "./registry.js";
import {
  type CheckContext,
  type NodeSignature,
  signaturesCodec,
  signerFields,
} from "./signatures.js";

export interface Signed<T> extends NodeSignature {
  statement: T;
}

/** Some of the values in a batch that one compute unit signed. */
export interface Attested<T> extends NodeSignature {
  /** Null in an attestation of format version 1, which holds whatever its signer restored. */
  origins: Origins | null;
  /** If set, the messages are attested only on condition that this block is certified. */
  premise: Premise | null;
  batch: Pruned<T>;
}

export function defineSigned<T>(statement: Codec<T>): Codec<Signed<T>> {
  return defineStruct<Signed<T>>({ statement, ...signerFields });
}

export function defineAttested<T>(value: Codec<T>): Codec<Attested<T>> {
  return defineStruct({
    ...signerFields,
    origins: originsCodec,
    premise: premiseCodec,
    batch: definePruned(value),
  });
}

export const outcomeCodec = defineStruct({ status: statusCodec, fuelUsed: u64, output: bytes });
const positionFields = { process: processIdCodec, slot: u64, logHash: hashCodec };
/** Timers that fire in one slot. */
export const MAX_TIMERS_PER_SLOT = 1024;
export const MAX_EVENTS_PER_CALL = 1024;
const firedTimerCodec = defineStruct({
  wakeTime: u64,
  payload: bytes,
  outcome: outcomeCodec,
  messageCount: u16,
  eventCount: u16,
});
const eventCodec = defineStruct({ tag: text, data: bytes });
const effectFields = {
  timers: defineList(firedTimerCodec, MAX_TIMERS_PER_SLOT),
  events: defineList(eventCodec, 3 * MAX_EVENTS_PER_CALL),
};
const resultV1Fields = {
  ...positionFields,
  messageId: hashCodec,
  cascade: cascadeIdCodec,
  outcome: outcomeCodec,
  outbox: defineList(defineStruct({ target: processIdCodec, messageId: hashCodec })),
};
/** A result that states nothing about timers and events. Only fraud proofs accept it. */
export const executionResultV1Codec = defineStruct(resultV1Fields);
export const executionResultCodec = defineStruct({ ...resultV1Fields, ...effectFields });
export const processCodeCodec = defineStruct({
  /** Null until a spawn has succeeded. A retired process keeps its last one. */
  module: defineOption(hashCodec),
  controller: defineOption(controllerCodec),
  isRetired: bool,
  /** The messages that were deferred, and that the code has yet to handle. */
  deferredCount: u64,
});
export type ProcessCode = Decoded<typeof processCodeCodec>;
export const stateAnswerCodec = defineStruct({
  ...positionFields,
  parent: defineOption(parentCodec),
  value: defineUnion({
    root: defineStruct({ stateRoot: hashCodec }),
    query: defineStruct({ query: hashCodec, outcome: outcomeCodec }),
    code: defineStruct({ code: processCodeCodec }),
  }),
});
export const dryRunAnswerCodec = defineStruct({
  ...positionFields,
  sender: publicKeyCodec,
  payload: hashCodec,
  minTimestamp: u64,
  timestamp: u64,
  outcome: outcomeCodec,
  outbox: defineList(defineStruct({ target: processIdCodec, body: bodyCodec })),
  ...effectFields,
});
export const checkpointCodec = defineStruct({
  ...positionFields,
  stateRoot: hashCodec,
  parent: defineOption(parentCodec),
});
export const countedCheckpointCodec = defineStruct({
  checkpoint: checkpointCodec,
  registryVersion: u64,
  signatures: signaturesCodec,
});

export type Outcome = Decoded<typeof outcomeCodec>;
export type ExecutionResult = Decoded<typeof executionResultCodec>;
/** The transaction of a timer. Its messages and events precede those of its slot's message. */
export type FiredTimer = Decoded<typeof firedTimerCodec>;
export type ProcessEvent = Decoded<typeof eventCodec>;
export type Parent = Decoded<typeof parentCodec>;
export type StateAnswer = Decoded<typeof stateAnswerCodec>;
export type DryRunAnswer = Decoded<typeof dryRunAnswerCodec>;
export type Checkpoint = Decoded<typeof checkpointCodec>;
export type CountedCheckpoint = Decoded<typeof countedCheckpointCodec>;

/** Returns the timer that represents `timers` in a summary: the first that failed, or the first. */
export function findPrincipalTimer(timers: FiredTimer[]): FiredTimer | undefined {
  return timers.find(({ outcome }) => outcome.status !== "success") ?? timers[0];
}

/** Whether the message or a timer of a slot failed. */
export function hasFailure({ outcome, timers }: ExecutionResult): boolean {
  return [{ outcome }, ...timers].some((part) => isFailure(part.outcome.status));
}

export const hashExecutionResultV1 = defineHash(HashTag.executionResultV1, executionResultV1Codec);
export const hashExecutionResult = defineHash(HashTag.executionResult, executionResultCodec);
export const hashStateAnswer = defineHash(HashTag.stateAnswer, stateAnswerCodec);
export const hashDryRunAnswer = defineHash(HashTag.dryRun, dryRunAnswerCodec);
export const hashCheckpoint = defineHash(HashTag.checkpoint, checkpointCodec);
const hashAttestation = defineHash(
  HashTag.attestation,
  defineStruct({
    hasOrigins: hasOriginsCodec,
    premise: premiseCodec,
    leafCount: u16,
    root: hashCodec,
  }),
);

/** Checks the signature, and returns the signed digest. */
export function checkAttestation<T>(
  context: CheckContext,
  attested: Attested<T>,
  getLeaf: (value: T) => Hex,
  registryVersion = context.registry.version,
): Hex {
  const { origins, premise, batch } = attested;
  let originCount = 0;
  const root = computeProvenRoot(batch, (value, position) => {
    const [hash, next] = [getLeaf(value), origins?.[originCount]];
    if (!next || next.index !== batch.items[position]?.index) return hash;
    originCount++;
    return bindOrigin({ hash, origin: next.origin });
  });
  ensure(
    originCount === (origins?.length ?? 0),
    `an origin of node ${attested.signer} is out of order or belongs to no item`,
  );
  const digest = hashAttestation({
    hasOrigins: origins !== null,
    premise,
    leafCount: batch.leafCount,
    root,
  });
  context.requireNodeSignature("compute", attested, digest, registryVersion);
  return digest;
}

/** Checks that the threshold of its committee signed the checkpoint. */
export function checkCounted(
  context: CheckContext,
  { checkpoint, registryVersion, signatures }: CountedCheckpoint,
): void {
  const { registry } = context;
  const committee = registry.getCommittee(getShard(checkpoint.process), registryVersion);
  context.requireQuorum(
    "compute",
    signatures,
    hashCheckpoint(checkpoint),
    committee,
    registry.getThreshold(getShard(checkpoint.process)),
    registryVersion,
  );
}

/** Checks that no conviction after `afterVersion` revokes `checkpoint`. */
export function checkNotRevoked(
  registry: Registry,
  checkpoint: Checkpoint,
  afterVersion: bigint,
): void {
  for (const { version, proof, revokedCheckpoint: revoked } of registry.convictions) {
    const isRevoked =
      version > afterVersion &&
      revoked?.process === checkpoint.process &&
      revoked.slot <= checkpoint.slot;
    ensure(!isRevoked, `fraud proof ${proof} revoked the checkpoint at slot ${checkpoint.slot}`);
  }
}
