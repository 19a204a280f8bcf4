// Replies, timeouts and awaited requests.
//
// The host repeats an attachment in its reply, and a payload in its timer. Their first byte is a
// tag. The Rust SDK reads the same tags, so open requests survive an upgrade between both.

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
/** The old module's timers can run in the slot of an upgrade, and send at most 8,192 messages. */
const FIRST_MIGRATION_REQUEST_ID = 3 << 12;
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

/** The `resolve`, `reject` and `slot` of each awaited request, by id. */
export const pendingRequests = new Map();
let lastRequestId = 0;
export let awaitingHandlerCount = 0;

export function startMigrationRequests() {
  lastRequestId = host.getSlot() * REQUEST_IDS_PER_SLOT + FIRST_MIGRATION_REQUEST_ID - 1;
}

/** Counts a handler until its `promise` is fulfilled. Its own error always rolls the slot back. */
export async function trackHandler(promise) {
  host.setHasUnfinishedHandler(++awaitingHandlerCount > 0);
  try {
    await promise;
  } catch (error) {
    host.abortCall(error);
  }
  host.setHasUnfinishedHandler(--awaitingHandlerCount > 0);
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
  // After a pause, the VM would take a timer that the script has just started for this request's timeout.
  if (deadlineUs === undefined && !isFailureOnly && host.getDelay() > 0)
    host.cancelTimer(host.startTimer(MAX_TIME_US, ""));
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
  pendingRequests.set(id, { resolve, reject, slot });
  return promise;
}

/** Removes the request whose id starts `bytes`. Returns it if it was pending, and the attachment. */
function takeRequest(tag, bytes) {
  if (!(tag & AWAITED_FLAG)) return { attachment: bytes.slice() };
  const id = parseInt(bytes.subarray(0, REQUEST_ID_BYTES).toHex(), 16);
  const request = pendingRequests.get(id);
  pendingRequests.delete(id);
  return { request, attachment: bytes.slice(REQUEST_ID_BYTES) };
}

/** The engine decides by the settlement whether an unhandled rejection rolls the slot back. */
function settleRequest({ resolve, reject }, error, output) {
  host.recordSettlement(!error);
  if (error) reject(error);
  else resolve(output);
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
  if (request) return settleRequest(request, failure && new RequestError(failure, output), output);
  // The `await` has already thrown its TimeoutError.
  if (isLate && tag & AWAITED_FLAG && !process.handleReply)
    return failure && host.reportError(new RequestError(failure, output));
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
    return settleRequest(
      request,
      new TimeoutError("the request has no reply yet, and may still succeed"),
    );
  if (payload[0] & TIMEOUT_FLAG) return process.handleTimeout?.(context, attachment);
  return getHandler(process, "handleTimerMessage").call(process, context, attachment);
}
