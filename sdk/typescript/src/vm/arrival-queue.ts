/** The order of the deferred messages, which wait in the process's own outbox. */

import { type Body, controllerCodec, type Deferral, type Spawn } from "../protocol/body.js";
import { EMPTY_BYTES, type Hex } from "../protocol/bytes.js";
import { type Decoded, defineList, defineStruct, u16, u64 } from "../protocol/codec.js";

/** Lower sequence numbers belong to the sender queues of older logs. */
const FIRST_SEQUENCE = 1n << 56n;
/** A filler is an empty message whose slot fires timers. Its sequence number exceeds its copy's by this. */
const FILLER_OFFSET = FIRST_SEQUENCE;
const MAX_FILLER_COUNT = 1024;
const MAX_SENDER_COUNT = 1024;

/** A sender's messages are all below `messageEnd`, and its control actions below `controlEnd`. */
const senderEndsCodec = defineStruct({ messageEnd: u64, controlEnd: u64 });
type SenderEnds = Decoded<typeof senderEndsCodec>;
const ZERO_ENDS: SenderEnds = { messageEnd: 0n, controlEnd: 0n };

export const arrivalQueueCodec = defineStruct({
  /** The sequence number of the next message to handle. */
  start: u64,
  /** That of the next message to defer. */
  end: u64,
  controllerEnds: senderEndsCodec,
  /** The time that the guest sees. No message in the queue arrived earlier. */
  timestamp: u64,
  /** The slots since the last handled message that left a timer due. */
  batchCount: u16,
  /** Doubles each time that timers make the next copy wait again. */
  fillerLimit: u16,
  /** The latest senders, in the order of their last messages. */
  senders: defineList(
    defineStruct({ sender: controllerCodec, ends: senderEndsCodec }),
    MAX_SENDER_COUNT,
  ),
});
export type ArrivalQueue = Decoded<typeof arrivalQueueCodec>;

export interface QueueState {
  /** With the current module and controller. */
  spawn: Spawn;
  /** Null unless a message is deferred. */
  arrivalQueue: ArrivalQueue | null;
}

export function isArrivalQueueValid(queue: ArrivalQueue): boolean {
  const { start, end, controllerEnds, batchCount, fillerLimit, senders } = queue;
  return (
    FIRST_SEQUENCE <= start &&
    start < end &&
    end < 2n * FIRST_SEQUENCE &&
    Math.max(batchCount, fillerLimit) <= MAX_FILLER_COUNT &&
    [controllerEnds, ...senders.map(({ ends }) => ends)].every(
      ({ messageEnd, controlEnd }) => messageEnd <= end && controlEnd <= end,
    )
  );
}

export function isControlAction({ action }: Body): boolean {
  return action !== undefined && action.kind !== "reply";
}

/** Returns upper bounds for the sequence numbers of the messages of `sender`. */
export function findSenderEnds({ senders }: ArrivalQueue, sender: Hex | null): SenderEnds {
  const listed = senders.findLast((other) => other.sender === sender);
  if (listed) return listed.ends;
  if (sender === null || senders.length < MAX_SENDER_COUNT) return ZERO_ENDS;
  // An evicted sender's messages precede the last one of every listed sender.
  const messageEnd = senders[0]?.ends.messageEnd ?? 0n;
  return { messageEnd, controlEnd: messageEnd };
}

/** Returns the deferral of the message for which `body` is a filler, if it is one. */
export function decodeFiller({ deferral }: Body): Deferral | undefined {
  if (!deferral || deferral.sequence < FIRST_SEQUENCE + FILLER_OFFSET) return undefined;
  return { ...deferral, sequence: deferral.sequence - FILLER_OFFSET };
}

export function isFromArrivalQueue({ sequence }: Deferral): boolean {
  return sequence >= FIRST_SEQUENCE;
}

/** Records a slot that left a timer due. */
export function recordBatch(queue: ArrivalQueue): void {
  queue.batchCount = Math.min(queue.batchCount + 1, MAX_FILLER_COUNT);
}

/** Returns the fillers of `body`, which waits outside a pause. The next copy raises their limit. */
export function buildFillers(
  { arrivalQueue: queue }: QueueState,
  process: Hex,
  { deferral }: Body,
  isNextCopy: boolean,
): Body[] {
  if (!queue || !deferral || !isFromArrivalQueue(deferral)) return [];
  if (isNextCopy) queue.fillerLimit = Math.min(2 * queue.fillerLimit || 1, MAX_FILLER_COUNT);
  return Array.from({ length: Math.min(queue.batchCount, queue.fillerLimit) }, () => ({
    spawn: null,
    payload: EMPTY_BYTES,
    deferral: { ...deferral, sender: process, sequence: deferral.sequence + FILLER_OFFSET },
  }));
}

/** Returns the copy of `body`. An original joins the queue of `state`. */
export function buildCopy(state: QueueState, sender: Hex, body: Body, timestamp: bigint): Body {
  if (body.deferral) return body;
  const [start, end] = [FIRST_SEQUENCE, FIRST_SEQUENCE];
  const queue = (state.arrivalQueue ??= {
    start,
    end,
    controllerEnds: ZERO_ENDS,
    timestamp,
    batchCount: 0,
    fillerLimit: 0,
    senders: [],
  });
  const sequence = queue.end++;
  const isController = sender === state.spawn.controller;
  const earlier = isController ? queue.controllerEnds : findSenderEnds(queue, sender);
  const ends = {
    messageEnd: queue.end,
    controlEnd: isControlAction(body) ? queue.end : earlier.controlEnd,
  };
  if (isController) queue.controllerEnds = ends;
  const others = queue.senders.filter((other) => other.sender !== sender);
  queue.senders = [...others, { sender, ends }].slice(-MAX_SENDER_COUNT);
  return { ...body, deferral: { sender, sequence, timestamp } };
}

/** Records that the next copy, which has `deferral`, was handled or `isDeferred` again. */
export function advanceQueue(state: QueueState, deferral: Deferral, isDeferred: boolean): void {
  const queue = state.arrivalQueue;
  if (!queue) return;
  queue.timestamp = deferral.timestamp;
  if (isDeferred) return;
  queue.batchCount = 0;
  if (++queue.start === queue.end) state.arrivalQueue = null;
}
