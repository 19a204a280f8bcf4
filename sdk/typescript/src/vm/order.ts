/**
 * The order of messages and timers. A guest handles messages in the order of their first slots, each
 * with that slot's timestamp and after exactly the timers with an earlier wake time. A message that
 * cannot run yet is deferred.
 */

import type { Body, Deferral } from "../protocol/body.js";
import type { Hex } from "../protocol/bytes.js";
import { EntryFlag, getOriginalSender, type HashedEntry } from "../protocol/message.js";
import type { Outcome } from "../protocol/statements.js";
import { advanceQueue, decodeFiller, isControlAction, recordBatch } from "./arrival-queue.js";
import type { EarlyMessages } from "./legacy/early-messages.js";
import { isLegacySlot, releaseEarlyMessages, runLegacySlot } from "./legacy/slot.js";
import {
  createOutcome,
  type Executor,
  isRunning,
  type RunningState,
  type SpawnedState,
} from "./slot.js";

/** Timers that have asked for past wake times in this many slots get the slot's time instead, and so yield. */
const MAX_PAST_SLOT_COUNT = 255;

/** Fires the due timers, then handles the message of `entry`. */
export async function runSlot(
  executor: Executor,
  entry: HashedEntry,
  earlyMessages: EarlyMessages,
): Promise<Outcome> {
  if (isLegacySlot(executor)) return runLegacySlot(executor, entry, earlyMessages);
  executor.allowsRetirement = true;
  if (executor.state) return runGuestSlot(executor, executor.state, entry);
  const { message, flags } = entry;
  if (message.kind === "timer") return executor.getTimerOutcome();
  const outcome = await executor.handleAndReply(getOriginalSender(message), message.body, flags);
  if (message.body.spawn && !executor.hasRetired)
    releaseEarlyMessages(executor, entry, earlyMessages);
  return outcome;
}

/** It sets the timestamp of the context to the one that the guest sees. */
async function runGuestSlot(
  executor: Executor,
  state: SpawnedState,
  entry: HashedEntry,
): Promise<Outcome> {
  const { message, timestamp: arrivalTime } = entry;
  const queue = state.arrivalQueue;
  // A filler fires the same timers as the copy that it precedes.
  const copy =
    message.kind === "timer" ? undefined : (decodeFiller(message.body) ?? message.body.deferral);
  const nextCopy = queue && copy?.sequence === queue.start ? copy : undefined;
  const time = (nextCopy ?? queue)?.timestamp ?? arrivalTime;
  executor.context.timestamp = time;
  executor.delay = arrivalTime > time ? arrivalTime - time : 0n;
  if (isRunning(state) && isTimerDue(executor, state, entry)) {
    await fireDueTimers(executor, state);
    if (queue && isTimerDue(executor, executor.state ?? state, entry)) recordBatch(queue);
  }
  const outcome = await handleOrDefer(executor, executor.state ?? state, entry, nextCopy);
  const { timers } = executor.state ?? state;
  // The log admits each wake-up once, so one that fired nothing needs a successor.
  executor.haveTimersChanged ||= message.kind === "timer";
  // A loop that yields leaves a timer for the slot's time.
  if (!timers.findDueTimer(time)) timers.pastSlotCount = 0;
  timers.progress = null;
  return outcome;
}

function isTimerDue(
  { context }: Executor,
  { timers }: SpawnedState,
  { flags }: HashedEntry,
): boolean {
  return !(flags & EntryFlag.paused) && timers.findDueTimer(context.timestamp - 1n) !== undefined;
}

async function fireDueTimers(executor: Executor, state: RunningState): Promise<void> {
  const { timers } = state;
  const maxWakeTime = executor.context.timestamp - 1n;
  const isLoop = timers.pastSlotCount === MAX_PAST_SLOT_COUNT;
  for (const id of timers.iterateDueTimers(maxWakeTime)) {
    const payload = timers.takeTimer(id);
    if (payload) await executor.fireTimer(state, id, payload, isLoop ? maxWakeTime : undefined);
    if (executor.hasRetired || executor.isTimerBatchFull(state)) break;
  }
  // Timers that have caught up block no message, unless only a moved wake time has ended the slot.
  if (!timers.findDueTimer(maxWakeTime) && !executor.hasMovedTimer) timers.pastSlotCount = 0;
  else if (executor.hasPastWakeTime) timers.pastSlotCount += isLoop ? 0 : 1;
}

/** `nextCopy` is the deferral of the entry's message if no deferred message precedes it. */
async function handleOrDefer(
  executor: Executor,
  state: SpawnedState,
  entry: HashedEntry,
  nextCopy: Deferral | undefined,
): Promise<Outcome> {
  const { message, flags } = entry;
  if (message.kind === "timer") return executor.getTimerOutcome();
  const [{ body }, sender, isNext] = [message, getOriginalSender(message), nextCopy !== undefined];
  const mustDefer =
    flags & EntryFlag.paused
      ? mustDeferInPause(state, sender, body)
      : isTimerDue(executor, state, entry) || (state.arrivalQueue !== null && !isNext);
  let outcome: Outcome;
  if (decodeFiller(body)) outcome = createOutcome("deferred");
  else if (mustDefer && isRunning(state) && !body.spawn)
    outcome = executor.sendCopy(state, sender, entry, body, isNext);
  else outcome = await executor.handleAndReply(sender, body, flags);
  if (nextCopy) advanceQueue(executor.state ?? state, nextCopy, outcome.status === "deferred");
  return outcome;
}

/**
 * A pause lets the controller act before the messages of others. Its upgrade also precedes its own
 * messages, which would make all others run the old code.
 */
function mustDeferInPause({ spawn, arrivalQueue }: SpawnedState, sender: Hex, body: Body): boolean {
  if (!isControlAction(body) || body.deferral) return true;
  if (!arrivalQueue) return false;
  if (sender !== spawn.controller) return true;
  const { messageEnd, controlEnd } = arrivalQueue.controllerEnds;
  return arrivalQueue.start < (body.action?.kind === "upgrade" ? controlEnd : messageEnd);
}
