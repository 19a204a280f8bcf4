/** Dispute bundles. */

import { ensure, ensureEqual } from "../errors.js";
import type { Hex } from "../protocol/bytes.js";
import { type Decoded, defineOption, defineStruct, u64 } from "../protocol/codec.js";
import { hashCodec, processIdCodec } from "../protocol/hash.js";
import type { Registry } from "../protocol/registry.js";
import { runChecks } from "../protocol/signatures.js";
import {
  checkCounted,
  checkNotRevoked,
  countedCheckpointCodec,
  type ExecutionResult,
} from "../protocol/statements.js";
import type { CodeHistory } from "../vm/process.js";
import type { ReplayOptions } from "./replay.js";
import { compressedCodec, replaySegment } from "./segment.js";

export const bundleCodec = defineStruct({
  process: processIdCodec,
  slot: u64,
  stateRoot: hashCodec,
  checkpoint: defineOption(countedCheckpointCodec),
  segment: compressedCodec,
});

/** `segment` trusts the checkpoint at which the replay starts. `full` trusts no checkpoint. */
export type Level = "segment" | "full";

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
}

export async function verifyBundle(
  registry: Registry,
  bundle: Decoded<typeof bundleCodec>,
  options: ReplayOptions,
): Promise<VerifiedState> {
  const { process, slot, stateRoot, checkpoint: counted } = bundle;
  if (counted) {
    ensureEqual("process of the checkpoint", counted.checkpoint.process, process);
    checkNotRevoked(registry, counted.checkpoint, counted.registryVersion);
    await runChecks(registry, (context) => checkCounted(context, counted));
  }
  const start = counted?.checkpoint ?? null;
  const replayed = await replaySegment(
    registry,
    bundle.segment,
    { process, start, lastSlot: slot, requiresProvenance: true },
    options,
  );
  ensure(replayed.lastResult, "the bundle has no entries");
  ensureEqual("replayed state root", await replayed.process.computeStateRoot(), stateRoot);
  const startSlot = start?.slot ?? 0n;
  return {
    level: start ? "segment" : "full",
    process,
    startSlot,
    slot,
    stateRoot,
    result: replayed.lastResult,
    ...replayed.process.getCodeHistory(),
  };
}
