/**
 * The order of the messages that a pause has deferred. A deferred message waits in the process's own
 * outbox. Its sender's later messages could reach the log first, so they are deferred behind it.
 */

import { type Body, PUBLIC_KEY_DIGITS } from "../protocol/body.js";
import type { Hex } from "../protocol/bytes.js";
import { type Decoded, defineList, defineStruct, u64, u8 } from "../protocol/codec.js";
import { isStrictlyAscending } from "../protocol/merkle.js";

/** `start` is the sequence number of the next message to handle, and `end` of the next to defer. */
export const deferredQueuesCodec = defineList(defineStruct({ id: u8, start: u64, end: u64 }));
/** The queues that are not empty, in ascending order. `id` is the last byte of their senders. */
export type DeferredQueues = Decoded<typeof deferredQueuesCodec>;

export function areQueuesValid(queues: DeferredQueues): boolean {
  return (
    isStrictlyAscending(queues.map(({ id }) => id)) &&
    queues.every(({ start, end }) => start < end && end < 1n << 56n)
  );
}

function findQueue(queues: DeferredQueues, sender: Hex) {
  const id = parseInt(sender.slice(-2), 16);
  return { id, queue: queues.find((queue) => queue.id === id) };
}

/** Returns the copy of `body` that the process sends itself, if the message has to wait. */
export function deferMessage(
  queues: DeferredQueues,
  sender: Hex,
  body: Body,
  isPaused: boolean,
): Body | undefined {
  if (body.spawn || (body.action && body.action.kind !== "reply")) return undefined;
  const { id, queue } = findQueue(queues, sender);
  if (body.deferral) {
    const isBehind = queues.length > 0 && queue?.start !== body.deferral.sequence;
    return isPaused || isBehind ? body : undefined;
  }
  // Only processes are promised that their messages stay in order.
  if (!isPaused && (!queue || sender.length === PUBLIC_KEY_DIGITS)) return undefined;
  if (queue) return { ...body, deferral: { sender, sequence: queue.end++ } };
  queues.push({ id, start: 0n, end: 1n });
  queues.sort((first, second) => first.id - second.id);
  return { ...body, deferral: { sender, sequence: 0n } };
}

/** Removes the deferred message of `sender` that the process has just handled from its queue. */
export function finishDeferral(queues: DeferredQueues, sender: Hex): void {
  const { queue } = findQueue(queues, sender);
  if (queue && ++queue.start === queue.end) queues.splice(queues.indexOf(queue), 1);
}
