/**
 * The ordering rules of entries before version 6. Stored logs must replay to the same bytes for ever,
 * so no behaviour in this directory may change. docs/spec/vm-legacy.md specifies it.
 */

import { type Body, type Deferral, PUBLIC_KEY_DIGITS } from "../../protocol/body.js";
import type { Hex } from "../../protocol/bytes.js";
import { EntryFlag, getOriginalSender, type HashedEntry } from "../../protocol/message.js";
import type { Outcome } from "../../protocol/statements.js";
import {
  advanceQueue,
  buildCopy,
  decodeFiller,
  isControlAction,
  isFromArrivalQueue,
  recordBatch,
} from "../arrival-queue.js";
import { createOutcome, type Executor, isRunning, type SpawnedState } from "../slot.js";
import { findEarliestArrival, recordCopy, startCopyScan } from "./copy-scan.js";
import type { EarlyMessages } from "./early-messages.js";
import {
  deferMessage,
  findTimerCutoff,
  finishDeferral,
  isNext,
  mustWait,
} from "./sender-queues.js";
import { fireLegacyTimers } from "./timers.js";

/** Whether the slot follows these rules. Only they can order the copies of sender queues. */
export function isLegacySlot({ context, state }: Executor): boolean {
  return context.version < 6 || (state !== undefined && state.deferred.length > 0);
}

export async function runLegacySlot(
  executor: Executor,
  entry: HashedEntry,
  earlyMessages: EarlyMessages,
): Promise<Outcome> {
  const { context, state } = executor;
  if (state) state.timers.pastSlotCount = 0;
  if (!state && context.version >= 5) return runUnspawnedSlot(executor, entry, earlyMessages);
  if (!state || context.version < 4) return runUnorderedSlot(executor, entry);
  const outcome = await runOrderedSlot(executor, state, entry);
  // A moved timer is due within 1 µs, unless the guest has cancelled it.
  const { timers } = executor.state ?? state;
  if (context.version >= 5 && !timers.findDueTimer(context.timestamp + 1n)) timers.progress = null;
  return outcome;
}

/** Keeps a process's message until the spawn. One that requests a reply is answered at once instead. */
async function runUnspawnedSlot(
  executor: Executor,
  entry: HashedEntry,
  earlyMessages: EarlyMessages,
): Promise<Outcome> {
  const { message } = entry;
  const outcome = await runUnorderedSlot(executor, entry);
  if (message.kind === "timer") return outcome;
  if (message.body.spawn) {
    releaseEarlyMessages(executor, entry, earlyMessages);
    return outcome;
  }
  const isKept =
    message.kind === "delivery" && earlyMessages.keepMessage(message.source, message.body);
  return isKept ? createOutcome("not_spawned_yet") : outcome;
}

/** Records the spawn of `entry`, and defers or discards the kept messages. */
export function releaseEarlyMessages(
  { context, state, outbox }: Executor,
  { message, timestamp }: HashedEntry,
  earlyMessages: EarlyMessages,
): void {
  const messages = earlyMessages.takeMessages();
  earlyMessages.hasFailedSpawn = !state;
  // Anyone can derive the id of a key's process long before it exists.
  if (!state || message.kind !== "delivery") return;
  for (const { sender, payload } of messages) {
    const body = buildCopy(state, sender, { spawn: null, payload }, timestamp);
    outbox.push({ target: context.process, body });
  }
}

async function runUnorderedSlot(
  executor: Executor,
  { message, flags }: HashedEntry,
): Promise<Outcome> {
  const { timestamp } = executor.context;
  const wakeTime = executor.state?.timers.findEarliestWakeTime() ?? null;
  const deferralContext = {
    queues: executor.state?.deferred ?? [],
    controller: executor.state?.spawn.controller,
    timestamp,
    isPaused: (flags & EntryFlag.paused) !== 0,
    hasDueTimer: wakeTime !== null && wakeTime <= timestamp,
  };
  const deferral = message.kind === "timer" ? undefined : message.body.deferral;
  const cutoff = findTimerCutoff(deferralContext, deferral);
  if (cutoff !== null && wakeTime !== null && wakeTime <= cutoff)
    await fireLegacyTimers(executor, cutoff, message.kind === "timer");
  if (message.kind === "timer") {
    // The log admits each wake-up once, so one that fired nothing needs a successor.
    executor.haveTimersChanged ||= cutoff === null;
    return executor.getTimerOutcome();
  }
  const sender = getOriginalSender(message);
  const copy = executor.state?.guest && deferMessage(deferralContext, sender, message.body);
  if (copy) {
    executor.outbox.push({ target: executor.context.process, body: copy });
    return createOutcome("deferred");
  }
  const outcome = await executor.handleAndReply(sender, message.body, flags);
  if (deferral && executor.state) finishDeferral(executor.state.deferred, sender);
  return outcome;
}

async function runOrderedSlot(
  executor: Executor,
  state: SpawnedState,
  entry: HashedEntry,
): Promise<Outcome> {
  const copy = entry.message.kind === "timer" ? undefined : entry.message.body.deferral;
  if (
    executor.context.version < 5 ||
    !copy ||
    isFromArrivalQueue(copy) ||
    state.deferred.length === 0
  )
    return runTimersAndInput(executor, state, entry);
  const scan = state.copyScan ?? startCopyScan(state.deferred);
  const outcome = await runTimersAndInput(
    executor,
    state,
    entry,
    findEarliestArrival(scan, copy.timestamp),
  );
  if (executor.state)
    executor.state.copyScan = recordCopy(scan, copy.timestamp, outcome.status === "deferred");
  return outcome;
}

/**
 * It changes the timestamp of the context to the one that the guest sees. It fires no timer whose
 * wake time exceeds `maxWakeTime`. The message still waits for such a timer.
 */
async function runTimersAndInput(
  executor: Executor,
  state: SpawnedState,
  entry: HashedEntry,
  maxWakeTime?: bigint,
): Promise<Outcome> {
  const { message, flags, timestamp: arrivalTime } = entry;
  const isPaused = (flags & EntryFlag.paused) !== 0;
  const filler = message.kind === "timer" ? undefined : decodeFiller(message.body);
  // A filler fires the same timers as the copy that it precedes.
  const nextCopy =
    message.kind === "timer" ? undefined : findNextCopy(state, filler ?? message.body.deferral);
  // Older entries may have shown the guest a time after the arrival of their copies.
  const time =
    (nextCopy && isFromArrivalQueue(nextCopy) ? nextCopy : state.arrivalQueue)?.timestamp ??
    arrivalTime;
  executor.context.timestamp = time;
  executor.delay = arrivalTime > time ? arrivalTime - time : 0n;
  const cutoff = nextCopy?.timestamp ?? time;
  // The queues of older logs do not record when their messages arrived.
  const mayFire = !isPaused && (state.deferred.length === 0 || nextCopy !== undefined);
  maxWakeTime ??= cutoff;
  if (mayFire && state.timers.findDueTimer(maxWakeTime))
    await fireLegacyTimers(executor, maxWakeTime, message.kind === "timer");
  const isTimerDue = mayFire && state.timers.findDueTimer(cutoff) !== undefined;
  if (isTimerDue && executor.timers.length > 0 && state.arrivalQueue)
    recordBatch(state.arrivalQueue);
  if (message.kind === "timer") {
    // The log admits each wake-up once, so one that fired nothing needs a successor.
    executor.haveTimersChanged ||= isPaused || hasDeferredMessages(state);
    return executor.getTimerOutcome();
  }
  if (filler) {
    if (nextCopy) advanceQueues(state, nextCopy, true);
    return createOutcome("deferred");
  }
  const { body } = message;
  const sender = getOriginalSender(message);
  const isBlocked = isPaused
    ? mustWaitInPause(state, sender, body)
    : isTimerDue || (hasDeferredMessages(state) && !nextCopy);
  const isDeferred = isBlocked && isRunning(state) && !body.spawn;
  const outcome = isDeferred
    ? executor.sendCopy(state, sender, entry, body, nextCopy !== undefined)
    : await executor.handleAndReply(sender, body, flags);
  if (nextCopy && executor.state) advanceQueues(executor.state, nextCopy, isDeferred);
  return outcome;
}

function hasDeferredMessages({ arrivalQueue, deferred }: SpawnedState): boolean {
  return arrivalQueue !== null || deferred.length > 0;
}

/** Returns `deferral` if no deferred message precedes its copy. */
function findNextCopy(
  { arrivalQueue, deferred }: SpawnedState,
  deferral: Deferral | undefined,
): Deferral | undefined {
  if (!deferral) return undefined;
  const isFirst =
    deferred.length > 0 ? isNext(deferred, deferral) : deferral.sequence === arrivalQueue?.start;
  return isFirst ? deferral : undefined;
}

/** Whether `body` is deferred in a paused slot. The controller may act before the messages of others. */
function mustWaitInPause(
  { spawn: { controller }, arrivalQueue, deferred }: SpawnedState,
  sender: Hex,
  body: Body,
): boolean {
  const context = { queues: deferred, controller, isPaused: true, hasDueTimer: false };
  if (!isControlAction(body) || body.deferral || mustWait(context, sender, body)) return true;
  if (!arrivalQueue) return false;
  if (sender !== controller) return true;
  // A key's message that met the pause must get the new code too.
  const isKeyUpgrade = sender.length === PUBLIC_KEY_DIGITS && body.action?.kind === "upgrade";
  const { messageEnd, controlEnd } = arrivalQueue.controllerEnds;
  return arrivalQueue.start < (isKeyUpgrade ? controlEnd : messageEnd);
}

/** Records that the next copy, which has `deferral`, was handled or `isDeferred` again. */
function advanceQueues(state: SpawnedState, deferral: Deferral, isDeferred: boolean): void {
  if (isFromArrivalQueue(deferral)) advanceQueue(state, deferral, isDeferred);
  else if (!isDeferred) finishDeferral(state.deferred, deferral.sender);
}
