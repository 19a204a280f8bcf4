/** Tells an endless loop of timers for past times from a chain that ends. */

import { bool, type Decoded, defineStruct, u64, u8 } from "../../protocol/codec.js";

/** After this many consecutive slots without progress, every due timer counts as part of a loop. */
const MAX_STALLED_SLOT_COUNT = 16;

export const timerProgressCodec = defineStruct({
  /** Firing a started timer up to this sequence number is progress. */
  lastSequence: u64,
  /** So is firing one with a later wake time than this. */
  wakeTime: u64,
  stalledSlotCount: u8,
  /** Whether a loop is known, so that it need not stall the process again. */
  hasLoop: bool,
});
/** What the timers have done since none was due. */
export type TimerProgress = Decoded<typeof timerProgressCodec>;

export function createProgress(lastSequence: bigint, hasLoop: boolean): TimerProgress {
  return { lastSequence, wakeTime: 0n, stalledSlotCount: 0, hasLoop };
}

export function isProgressStalled({ stalledSlotCount }: TimerProgress): boolean {
  return stalledSlotCount >= MAX_STALLED_SLOT_COUNT;
}

/** Records that a timer fires, and returns whether that is progress. */
export function recordTimer(
  progress: TimerProgress,
  { wakeTime, sequence }: { wakeTime: bigint; sequence: bigint },
): boolean {
  if (wakeTime <= progress.wakeTime) return sequence >= 1n && sequence <= progress.lastSequence;
  progress.wakeTime = wakeTime;
  return true;
}

/** Returns the progress after a slot that left a timer due. */
export function recordSlot(
  progress: TimerProgress,
  hasProgress: boolean,
  hasMovedTimer: boolean,
): TimerProgress {
  let { stalledSlotCount } = progress;
  if (!isProgressStalled(progress)) stalledSlotCount = hasProgress ? 0 : stalledSlotCount + 1;
  return { ...progress, stalledSlotCount, hasLoop: progress.hasLoop || hasMovedTimer };
}
