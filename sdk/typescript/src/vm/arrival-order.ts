/**
 * The order of messages and timers in an entry with the flag `arrivalOrder`. A guest handles messages
 * in the order of their first slots, each with that slot's timestamp and after exactly the timers
 * that were due then. A message that cannot run yet waits in the process's own outbox.
 */

import { type Body, type Deferral, PUBLIC_KEY_DIGITS, type Spawn } from "../protocol/body.js";
import type { Hex } from "../protocol/bytes.js";
import { type Decoded, defineStruct, u64 } from "../protocol/codec.js";
import {
  type DeferredQueues,
  finishDeferral,
  isControlAction,
  isNext,
  mustWait,
} from "./deferred.js";

/** Lower sequence numbers belong to {@link DeferredQueues}. */
const FIRST_SEQUENCE = 1n << 56n;

/**
 * `start` is the sequence number of the next message to handle, and `end` of the next to defer. The
 * controller's messages are all below `controllerEnd`, and its control actions below `controlEnd`.
 * The guest sees `timestamp`, before which no message in the queue arrived.
 */
export const arrivalQueueCodec = defineStruct({
  start: u64,
  end: u64,
  controllerEnd: u64,
  controlEnd: u64,
  timestamp: u64,
});
export type ArrivalQueue = Decoded<typeof arrivalQueueCodec>;

export interface QueueState {
  /** With the current module and controller. */
  spawn: Spawn;
  /** Null unless a message is deferred. */
  arrivalQueue: ArrivalQueue | null;
  /** Those of the entries of older logs. Their messages precede those of `arrivalQueue`. */
  deferred: DeferredQueues;
}

export function isArrivalQueueValid({
  start,
  end,
  controllerEnd,
  controlEnd,
}: ArrivalQueue): boolean {
  return (
    FIRST_SEQUENCE <= start &&
    start < end &&
    end < 2n * FIRST_SEQUENCE &&
    controllerEnd <= end &&
    controlEnd <= end
  );
}

export function hasDeferredMessages({ arrivalQueue, deferred }: QueueState): boolean {
  return arrivalQueue !== null || deferred.length > 0;
}

/** Records that any message now in `queue` may be the controller's, and if `isControl` a control action. */
export function markController(queue: ArrivalQueue, isControl: boolean): void {
  queue.controllerEnd = queue.end;
  if (isControl) queue.controlEnd = queue.end;
}

/** Returns the deferral of a copy that no deferred message precedes. */
export function findNextCopy(
  { arrivalQueue, deferred }: QueueState,
  { deferral }: Body,
): Deferral | undefined {
  if (!deferral) return undefined;
  const isFirst =
    deferred.length > 0 ? isNext(deferred, deferral) : deferral.sequence === arrivalQueue?.start;
  return isFirst ? deferral : undefined;
}

/** Whether `body` is deferred in a paused slot. The controller may act before the messages of others. */
export function mustWaitInPause(
  { spawn: { controller }, arrivalQueue, deferred }: QueueState,
  sender: Hex,
  body: Body,
): boolean {
  const context = { queues: deferred, controller, isPaused: true, hasDueTimer: false };
  if (!isControlAction(body) || body.deferral || mustWait(context, sender, body)) return true;
  if (!arrivalQueue) return false;
  if (sender !== controller) return true;
  // A key's message that met the pause must get the new code too.
  const isKeyUpgrade = sender.length === PUBLIC_KEY_DIGITS && body.action?.kind === "upgrade";
  return arrivalQueue.start < (isKeyUpgrade ? arrivalQueue.controlEnd : arrivalQueue.controllerEnd);
}

/** Returns the copy of `body`. An original joins the queue of `state`. */
export function buildCopy(state: QueueState, sender: Hex, body: Body, timestamp: bigint): Body {
  if (body.deferral) return body;
  const [start, end] = [FIRST_SEQUENCE, FIRST_SEQUENCE];
  const queue = (state.arrivalQueue ??= {
    start,
    end,
    controllerEnd: 0n,
    controlEnd: 0n,
    timestamp,
  });
  const sequence = queue.end++;
  if (sender === state.spawn.controller) markController(queue, isControlAction(body));
  return { ...body, deferral: { sender, sequence, timestamp } };
}

/** Records that the next copy, which has `deferral`, was handled or `isDeferred` again. */
export function advanceQueue(state: QueueState, deferral: Deferral, isDeferred: boolean): void {
  const queue = state.arrivalQueue;
  if (deferral.sequence < FIRST_SEQUENCE) {
    if (!isDeferred) finishDeferral(state.deferred, deferral.sender);
  } else if (queue) {
    queue.timestamp = deferral.timestamp;
    if (!isDeferred && ++queue.start === queue.end) state.arrivalQueue = null;
  }
}
