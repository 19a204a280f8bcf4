/**
 * The order of the messages that a pause has deferred. A deferred message waits in the process's own
 * outbox. Its sender's later messages could reach the log first, so they are deferred behind it.
 * These are the rules of entries without the flag `arrivalOrder`, which older logs contain.
 */

import { type Body, type Deferral, PUBLIC_KEY_DIGITS } from "../../protocol/body.js";
import type { Hex } from "../../protocol/bytes.js";
import { type Decoded, defineList, defineStruct, u64, u8 } from "../../protocol/codec.js";
import { isStrictlyAscending } from "../../protocol/merkle.js";
import { isControlAction } from "../arrival-queue.js";

/**
 * `start` is the sequence number of the next message to handle, and `end` of the next to defer.
 * The controller's messages are all below `controllerEnd`.
 */
export const deferredQueuesCodec = defineList(
  defineStruct({ id: u8, start: u64, end: u64, controllerEnd: u64 }),
);
/** The queues that are not empty, in ascending order. `id` is the last byte of their senders. */
export type DeferredQueues = Decoded<typeof deferredQueuesCodec>;

export function areQueuesValid(queues: DeferredQueues): boolean {
  return (
    isStrictlyAscending(queues.map(({ id }) => id)) &&
    queues.every(
      ({ start, end, controllerEnd }) => start < end && controllerEnd <= end && end < 1n << 56n,
    )
  );
}

function findQueue(queues: DeferredQueues, sender: Hex) {
  const id = parseInt(sender.slice(-2), 16);
  return { id, queue: queues.find((queue) => queue.id === id) };
}

export function isNext(queues: DeferredQueues, { sender, sequence }: Deferral): boolean {
  return findQueue(queues, sender).queue?.start === sequence;
}

/** What decides whether a slot's message or timers wait. */
export interface DeferralContext {
  queues: DeferredQueues;
  controller: Hex | undefined;
  timestamp: bigint;
  isPaused: boolean;
  hasDueTimer: boolean;
}

/**
 * Returns the latest wake time that may fire before a message with `deferral`, or null if no timer
 * may. While messages are deferred, timers follow the arrival times of their copies.
 */
export function findTimerCutoff(
  { queues, timestamp, isPaused }: DeferralContext,
  deferral: Deferral | undefined,
): bigint | null {
  if (isPaused) return null;
  if (queues.length === 0) return timestamp;
  return deferral && isNext(queues, deferral) ? deferral.timestamp : null;
}

export function mustWait(
  context: Omit<DeferralContext, "timestamp">,
  sender: Hex,
  body: Body,
): boolean {
  const { queues, controller, isPaused, hasDueTimer } = context;
  const [isControl, { deferral }] = [isControlAction(body), body];
  if (queues.length === 0) return isPaused && !isControl;
  if (deferral) return isPaused || !isNext(queues, deferral);
  const isBehindTimer = !isPaused && hasDueTimer;
  // Only processes are promised that their messages stay in order.
  if (sender.length === PUBLIC_KEY_DIGITS) return !isControl && (isPaused || isBehindTimer);
  const { queue } = findQueue(queues, sender);
  if (isBehindTimer || (isPaused && !isControl)) return true;
  if (!queue) return false;
  return !isControl || sender !== controller || queue.start < queue.controllerEnd;
}

/** Records that any message now in the queue of `controller` may be its own. */
export function markControllerQueue(queues: DeferredQueues, controller: Hex): void {
  const { queue } = findQueue(queues, controller);
  if (queue) queue.controllerEnd = queue.end;
}

/** Returns the copy of `body` that the process sends itself, if the message has to wait. */
export function deferMessage(context: DeferralContext, sender: Hex, body: Body): Body | undefined {
  if (body.spawn || !mustWait(context, sender, body)) return undefined;
  if (body.deferral) return body;
  const { queues, controller, timestamp } = context;
  const { id, queue } = findQueue(queues, sender);
  const sequence = queue ? queue.end++ : 0n;
  if (!queue) {
    queues.push({ id, start: 0n, end: 1n, controllerEnd: 0n });
    queues.sort((first, second) => first.id - second.id);
  }
  if (sender === controller) markControllerQueue(queues, sender);
  return { ...body, deferral: { sender, sequence, timestamp } };
}

/** Removes the deferred message of `sender` that the process has just handled from its queue. */
export function finishDeferral(queues: DeferredQueues, sender: Hex): void {
  const { queue } = findQueue(queues, sender);
  if (queue && ++queue.start === queue.end) queues.splice(queues.indexOf(queue), 1);
}
