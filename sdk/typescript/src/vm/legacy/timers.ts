/** The timers that run at the start of a slot, and the heuristics that detect their loops. */

import { type Executor, isRunning } from "../slot.js";
import { DEFAULT_SEQUENCE } from "../timers.js";
import { LoopDetector } from "./loop-detector.js";
import { createProgress, isProgressStalled, recordSlot, recordTimer } from "./timer-progress.js";

/** In version 4, after this many slots of timers without a message, every timer counts as part of a loop. */
const STALLED_BATCH_COUNT = 16;

export async function fireLegacyTimers(
  executor: Executor,
  cutoff: bigint,
  isTimerEntry: boolean,
): Promise<void> {
  const { state } = executor;
  if (!state || !isRunning(state)) return;
  const isOrdered = executor.context.version >= 4;
  // In an older log, a timer that a timer sets waits for a later slot.
  const ids = isOrdered
    ? state.timers.iterateDueTimers(cutoff)
    : state.timers.listDueTimers(cutoff);
  const { lastSequence } = state.timers;
  const progress = { ...(state.timers.progress ?? createProgress(lastSequence, false)) };
  let [latestWakeTime, hasDefaultFired, hasProgress] = [0n, false, false];
  // In a punctual wake-up, a chain for its deadline also asks for the slot's time.
  const mayPoll =
    !isTimerEntry || state.timers.findEarliestWakeTime() !== executor.context.timestamp;
  let detector = new LoopDetector();
  for (const id of ids) {
    const payload = state.timers.takeTimer(id);
    if (!payload) continue;
    const isDefault = id.sequence === DEFAULT_SEQUENCE;
    const isNew = id.sequence > lastSequence || (isDefault && hasDefaultFired);
    const isRepeated = isNew && id.wakeTime <= latestWakeTime;
    const isPolling = mayPoll && isRepeated && id.wakeTime === executor.context.timestamp;
    // A loop whose every call ends a slot shows only in the length of the wait.
    const isLoop =
      executor.context.version >= 5
        ? (isRepeated && (progress.hasLoop || executor.hasMovedTimer)) ||
          (isPolling && detector.hasLoop()) ||
          isProgressStalled(progress)
        : isRepeated || (state.arrivalQueue?.batchCount ?? 0) >= STALLED_BATCH_COUNT;
    if (recordTimer(progress, id)) hasProgress = true;
    if (id.wakeTime > latestWakeTime) latestWakeTime = id.wakeTime;
    hasDefaultFired ||= isDefault;
    const [startSequence, startBytes] = [state.timers.lastSequence, executor.sentBytes];
    const firstMessage = executor.outbox.length;
    await executor.fireTimer(state, id, payload, isOrdered && isLoop ? latestWakeTime : undefined);
    const messageCount = executor.outbox.length - firstMessage;
    if (isPolling)
      detector.recordCall(
        id.sequence,
        startSequence,
        messageCount,
        executor.sentBytes - startBytes,
      );
    else detector = new LoopDetector();
    if (executor.isTimerBatchFull(state)) break;
  }
  if (executor.context.version < 5) return;
  const { timers } = state;
  if (timers.findDueTimer(cutoff))
    timers.progress = recordSlot(progress, hasProgress, executor.hasMovedTimer);
  else timers.progress = executor.hasMovedTimer ? createProgress(timers.lastSequence, true) : null;
}
