/** Dispute bundles. */

import { ensure, ensureEqual } from "../errors.js";
import type { Hex } from "../protocol/bytes.js";
import { type Decoded, defineStruct, u64 } from "../protocol/codec.js";
import { hashCodec, processIdCodec } from "../protocol/hash.js";
import type { Registry } from "../protocol/registry.js";
import { runChecks } from "../protocol/signatures.js";
import type { ExecutionResult } from "../protocol/statements.js";
import type { CodeHistory } from "../vm/process.js";
import { buildEvidence, type Evidence } from "./evidence.js";
import type { ReplayOptions } from "./replay.js";
import { compressedCodec, type ReplayedSegment, replaySegment } from "./segment.js";
import { bundleStartCodec, checkStart, listDependencies, type TrustedState } from "./start.js";

export const bundleCodec = defineStruct({
  process: processIdCodec,
  slot: u64,
  stateRoot: hashCodec,
  start: bundleStartCodec,
  segment: compressedCodec,
});

/** `segment` trusts the checkpoint at which the replay starts. `full` trusts no checkpoint. */
export type Level = "segment" | "full";

/** The end of a log prefix on which a verdict depends. */
export type LogPosition = Pick<ExecutionResult, "process" | "slot" | "logHash">;

/** A state that a replay reproduced. */
export interface VerifiedState extends CodeHistory {
  level: Level;
  process: Hex;
  /** The slot of the trusted checkpoint, or 0. */
  startSlot: bigint;
  slot: bigint;
  stateRoot: Hex;
  /** The result of `slot`. */
  result: ExecutionResult;
  /** The module after `slot`; null if the process is not spawned. */
  module: Hex | null;
  /** Null at the level `full`. */
  trustedState: TrustedState | null;
}

export async function replayBundle(
  registry: Registry,
  bundle: Decoded<typeof bundleCodec>,
  options: ReplayOptions,
): Promise<{ state: VerifiedState; segment: ReplayedSegment }> {
  const { process, slot, stateRoot } = bundle;
  const start = await runChecks(registry, (context) => checkStart(context, bundle.start, process));
  ensure(start?.slot !== 0n, "a signed start has slot 0, which only the empty state has");
  const segment = await replaySegment(
    registry,
    bundle.segment,
    {
      process,
      start,
      dependencies: listDependencies(bundle.start),
      trustedSigners: start?.signers,
      lastSlot: slot,
      requiresProvenance: true,
    },
    options,
  );
  ensure(segment.lastResult, "the bundle has no entries");
  ensureEqual("replayed state root", await segment.process.computeStateRoot(), stateRoot);
  const startSlot = start?.slot ?? 0n;
  const state: VerifiedState = {
    level: start ? "segment" : "full",
    process,
    startSlot,
    slot,
    stateRoot,
    result: segment.lastResult,
    module: segment.process.module,
    trustedState: start,
    ...segment.process.getCodeHistory(),
  };
  return { state, segment };
}

/** Returns the evidence about the message in the last slot of `segment`. */
export function buildLastEvidence({ entries, summaries, schedulers }: ReplayedSegment): Evidence {
  return buildEvidence(entries, summaries, entries.length - 1, schedulers.at(-1));
}

export async function verifyBundle(
  registry: Registry,
  bundle: Decoded<typeof bundleCodec>,
  options: ReplayOptions,
): Promise<VerifiedState & { evidence: Evidence }> {
  const { state, segment } = await replayBundle(registry, bundle, options);
  return { ...state, evidence: buildLastEvidence(segment) };
}
