// Replies, timeouts and awaited requests.
//
// The host repeats an attachment in its reply, and a payload in its timer. Their first byte is a
// tag. The tags 0 and 1 are those of the Rust SDK, so open requests survive an upgrade between both.

import { host } from "./host.js";
import { concatenateBytes, toBytes } from "./text.js";

/** In an attachment: the timeout's timer id follows. In a timer's payload: it is a timeout. */
const TIMEOUT_FLAG = 1;
/** The id of an awaited request follows. */
const AWAITED_FLAG = 2;
const TIMER_ID_BYTES = 16;
const REQUEST_ID_BYTES = 7;
/** No slot sends this many messages, so a request id is unique across upgrades. */
const REQUEST_IDS_PER_SLOT = 1 << 14;
const MAX_ATTACHMENT_BYTES = 1_000;
const MAX_TIME_US = 2n ** 64n - 1n;

/** By status. */
const FAILURES = [
  null,
  "aborted",
  "trapped",
  "out_of_fuel",
  "stack_overflow",
  "limit_exceeded",
  "not_spawned",
  "already_spawned",
  "module_missing",
  "unauthorized",
  "not_upgradable",
  "retired",
];

/** The `promise`, `resolve`, `reject` and `slot` of each awaited request, by id. */
export const pendingRequests = new Map();
let lastRequestId = 0;
export let awaitingHandlerCount = 0;

/** Counts a handler until its `promise` is fulfilled. Its own error always rolls the slot back. */
export async function trackHandler(promise) {
  awaitingHandlerCount++;
  try {
    await promise;
  } catch (error) {
    host.keepRejections(false);
    throw error;
  }
  if (--awaitingHandlerCount === 0) host.keepRejections(false);
}

export class RequestError extends Error {
  constructor(failure, output) {
    super(
      `the request failed as ${failure}${output.length > 0 ? `: ${host.decodeText(output, false)}` : ""}`,
    );
    this.failure = failure;
    this.output = output;
  }
}
RequestError.prototype.name = "RequestError";

export class TimeoutError extends Error {}
TimeoutError.prototype.name = "TimeoutError";

export const encodeAttachment = (data, name = "attachment") =>
  toBytes(data, name, MAX_ATTACHMENT_BYTES);

/** Returns `startUs + timeUs`, which saturates. */
export function addTime(startUs, timeUs, name) {
  if (!(typeof timeUs === "bigint" || Number.isSafeInteger(timeUs)) || timeUs < 0) {
    throw new TypeError(
      `${name} must be a non-negative integer of microseconds, found ${String(timeUs)}`,
    );
  }
  const sum = BigInt(startUs) + BigInt(timeUs);
  return sum < MAX_TIME_US ? sum : MAX_TIME_US;
}

/** The VM postpones the timer of a request by the slot's delay, so this does not add that. */
export const computeRequestDeadline = (timeoutUs) =>
  addTime(host.getTimestamp(), timeoutUs, "timeoutUs");

/** Requests a reply to the last message. `deadlineUs` and `requestId` are optional. */
export function requestReply(isFailureOnly, attachment, deadlineUs, requestId) {
  const id =
    requestId === undefined
      ? []
      : Uint8Array.fromHex(requestId.toString(16).padStart(2 * REQUEST_ID_BYTES, "0"));
  const tag = [
    (deadlineUs === undefined ? 0 : TIMEOUT_FLAG) | (requestId === undefined ? 0 : AWAITED_FLAG),
  ];
  const timer =
    deadlineUs === undefined
      ? ""
      : host.startTimer(deadlineUs, concatenateBytes(tag, id, attachment));
  host.requestReply(
    isFailureOnly,
    concatenateBytes(tag, Uint8Array.fromHex(timer), id, attachment),
  );
}

/** Checks `options`, calls `sendMessage`, and returns the promise of that message's output. */
export function awaitReply(options, sendMessage) {
  const { timeoutUs, attachment, ...unknown } = options ?? {};
  if (typeof (options ?? {}) !== "object" || Object.keys(unknown).length > 0) {
    throw new TypeError("the options of a request are { timeoutUs, attachment }");
  }
  const deadlineUs = timeoutUs === undefined ? undefined : computeRequestDeadline(timeoutUs);
  const attachmentBytes = encodeAttachment(attachment);
  sendMessage();
  const slot = host.getSlot();
  const id = (lastRequestId = Math.max(lastRequestId + 1, slot * REQUEST_IDS_PER_SLOT));
  requestReply(false, attachmentBytes, deadlineUs, id);
  const { promise, resolve, reject } = Promise.withResolvers();
  pendingRequests.set(id, { promise, resolve, reject, slot });
  return promise;
}

/**
 * Removes the request whose id starts `bytes`. Returns it if it was pending, and the attachment.
 *
 * Any unfinished handler may still await a promise that fails in this slot. A rollback would discard
 * the reply, and leave that `await` pending for ever.
 */
function takeRequest(tag, bytes) {
  if (!(tag & AWAITED_FLAG)) return { attachment: bytes.slice() };
  const id = parseInt(bytes.subarray(0, REQUEST_ID_BYTES).toHex(), 16);
  const request = pendingRequests.get(id);
  if (pendingRequests.delete(id)) host.keepRejections(awaitingHandlerCount > 0);
  return { request, attachment: bytes.slice(REQUEST_ID_BYTES) };
}

/** A request's failure is never an unhandled rejection: a later handler may await it. */
function rejectRequest({ promise, reject }, error) {
  promise.catch(() => {});
  reject(error);
}

export function getHandler(process, name) {
  if (typeof process[name] !== "function") throw new Error(`this process has no method ${name}`);
  return process[name];
}

/** `payload` has the status, the attachment with its length, and the output. */
export function dispatchReply(process, context, payload) {
  const outputStart = 5 + payload[1] + (payload[2] << 8);
  const failure = payload[0] === 0 ? null : (FAILURES[payload[0]] ?? "trapped");
  const [tag, output] = [payload[5], payload.slice(outputStart)];
  const timerEnd = 6 + (tag & TIMEOUT_FLAG ? TIMER_ID_BYTES : 0);
  const isLate = timerEnd > 6 && !host.cancelTimer(payload.subarray(6, timerEnd).toHex());
  const { request, attachment } = takeRequest(tag, payload.subarray(timerEnd, outputStart));
  if (request)
    return failure
      ? rejectRequest(request, new RequestError(failure, output))
      : request.resolve(output);
  // The `await` has already thrown its TimeoutError.
  if (isLate && tag & AWAITED_FLAG && !process.handleReply) return undefined;
  return getHandler(process, "handleReply").call(process, context, {
    attachment,
    failure,
    output,
    isLate,
  });
}

export function dispatchTimer(process, context, payload) {
  if (payload.length === 0) return getHandler(process, "handleTimer").call(process, context);
  const { request, attachment } = takeRequest(payload[0], payload.subarray(1));
  if (request)
    return rejectRequest(
      request,
      new TimeoutError("the request has no reply yet, and may still succeed"),
    );
  if (payload[0] & TIMEOUT_FLAG) return process.handleTimeout?.(context, attachment);
  return getHandler(process, "handleTimerMessage").call(process, context, attachment);
}
