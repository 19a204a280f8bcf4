/**
 * Finds the earliest arrival among the copies of {@link DeferredQueues}. Those queues have no order
 * among senders. All copies pass through one channel in rotations, and each records the order of the next.
 */

import { type Decoded, defineList, defineStruct, u64 } from "../../protocol/codec.js";
import type { DeferredQueues } from "./sender-queues.js";
import { MAX_TIMESTAMP } from "../timers.js";

const MAX_BOUND_COUNT = 1024;

const rotationCodec = defineStruct({
  copyCount: u64,
  /** Lower bounds that cover each copy that arrived before its predecessor. They ascend in both fields. */
  bounds: defineList(defineStruct({ index: u64, timestamp: u64 }), MAX_BOUND_COUNT),
});
export const copyScanCodec = defineStruct({
  /** That of the next copy in `current`. */
  index: u64,
  current: rotationCodec,
  /** The copies of `current` that were deferred again. */
  next: rotationCodec,
  /** The earliest arrival in `next`. */
  minTimestamp: u64,
  /** The arrival of the last copy in `next`. */
  lastTimestamp: u64,
});
export type CopyScan = Decoded<typeof copyScanCodec>;

function startRotation(current: CopyScan["current"]): CopyScan {
  const next = { copyCount: 0n, bounds: [] };
  return { index: 0n, current, next, minTimestamp: MAX_TIMESTAMP, lastTimestamp: 0n };
}

/** Starts with the copies of `queues` in an unknown order. */
export function startCopyScan(queues: DeferredQueues): CopyScan {
  const copyCount = queues.reduce((count, { start, end }) => count + end - start, 0n);
  return startRotation({ copyCount, bounds: [{ index: copyCount - 1n, timestamp: 0n }] });
}

export function isCopyScanValid({ index, current, next }: CopyScan): boolean {
  return next.copyCount <= index && index < current.copyCount;
}

/** Returns a time before which no copy arrived, given the `timestamp` of the next one. */
export function findEarliestArrival(scan: CopyScan, timestamp: bigint): bigint {
  const bound = scan.current.bounds.find(({ index }) => index > scan.index);
  const times = [timestamp, bound?.timestamp ?? timestamp, scan.minTimestamp];
  return times.reduce((earliest, time) => (time < earliest ? time : earliest));
}

/** Records that the next copy was handled or `isDeferred` again. Returns null if no copy is left. */
export function recordCopy(
  scan: CopyScan,
  timestamp: bigint,
  isDeferred: boolean,
): CopyScan | null {
  const { next } = scan;
  if (isDeferred) {
    if (timestamp < scan.lastTimestamp) {
      next.bounds = next.bounds.filter((bound) => bound.timestamp < timestamp);
      const last = next.bounds[MAX_BOUND_COUNT - 1];
      if (last) last.index = next.copyCount;
      else next.bounds.push({ index: next.copyCount, timestamp });
    }
    next.copyCount++;
    if (timestamp < scan.minTimestamp) scan.minTimestamp = timestamp;
    scan.lastTimestamp = timestamp;
  }
  if (++scan.index < scan.current.copyCount) return scan;
  return next.copyCount > 0n ? startRotation(next) : null;
}
