// What a handler can observe and do. ../veract.d.ts documents each member.

import { host } from "./host.js";
import {
  addTime,
  awaitReply,
  computeRequestDeadline,
  encodeAttachment,
  requestReply,
} from "./replies.js";
import { concatenateBytes, decodeId, toBytes } from "./text.js";

const UPGRADE_TAG = 2;
const SET_CONTROLLER_TAG = 3;
const RETIRE_TAG = 4;
const TIMER_MESSAGE_TAG = 0;

export class Sender {
  constructor(kind, id) {
    this.kind = kind;
    this.id = id;
  }

  requireKey() {
    if (this.kind !== "key")
      throw new Error(`sender must be a client key, found ${this.kind} ${this.id}`);
    return this.id;
  }

  requireProcess() {
    if (this.kind !== "process")
      throw new Error(`sender must be a process, found ${this.kind} ${this.id}`);
    return this.id;
  }

  toString() {
    return this.id;
  }
}

function computeWakeTime(time) {
  const keys = Object.keys(time ?? {}).join();
  if (keys === "timeoutUs")
    return addTime(host.getTimestamp() + host.getDelay(), time.timeoutUs, keys);
  // The host reserves 0 for clearing the default timer.
  if (keys === "deadlineUs") return addTime(0, time.deadlineUs, keys) || 1;
  throw new TypeError("a timer needs either { timeoutUs } or { deadlineUs }");
}

function sendControl(target, header, payload) {
  const bytes = toBytes(payload, "payload");
  host.sendControl(
    target,
    concatenateBytes(header, new Uint8Array(Uint32Array.of(bytes.length).buffer), bytes),
  );
}

function encodeController(controller) {
  if (controller === null || controller?.kind === "none") return [0];
  if (controller?.kind === "key") return [1, 0, ...decodeId(controller.id, "a key", 32)];
  if (controller?.kind === "process") return [1, 1, ...decodeId(controller.id, "a process id", 24)];
  throw new TypeError('controller must be null, { kind: "key", id } or { kind: "process", id }');
}

export class Context {
  constructor(sender) {
    this.sender = sender;
  }

  get slot() {
    return host.getSlot();
  }

  get timestampUs() {
    return host.getTimestamp();
  }

  get process() {
    return host.getProcess();
  }

  spawnProcess(module, payload) {
    return host.spawnProcess(module, undefined, payload, false);
  }

  spawnProcessInShard(module, shard, payload) {
    return host.spawnProcess(module, shard, payload, false);
  }

  spawnControlledProcess(module, shard, payload) {
    return host.spawnProcess(module, shard, payload, true);
  }

  upgradeProcess(target, module, payload) {
    sendControl(target, [UPGRADE_TAG, ...decodeId(module, "module", 32)], payload);
  }

  setController(target, controller) {
    sendControl(target, [SET_CONTROLLER_TAG, ...encodeController(controller)]);
  }

  retireProcess(target) {
    sendControl(target, [RETIRE_TAG]);
  }

  retireSelf() {
    host.retire();
  }

  setTimer(time) {
    host.setTimer(computeWakeTime(time));
  }

  clearTimer() {
    host.setTimer(0);
  }

  startTimer(time, payload) {
    return host.startTimer(
      computeWakeTime(time),
      concatenateBytes([TIMER_MESSAGE_TAG], encodeAttachment(payload, "payload")),
    );
  }

  // Each of these checks its arguments first, so that a caught error leaves no message without its reply.

  sendWithFailureReply(target, payload, attachment) {
    const bytes = encodeAttachment(attachment);
    host.sendMessage(target, payload);
    requestReply(true, bytes);
  }

  sendRequest(target, payload, attachment, timeoutUs) {
    const [bytes, deadlineUs] = [encodeAttachment(attachment), computeRequestDeadline(timeoutUs)];
    host.sendMessage(target, payload);
    requestReply(false, bytes, deadlineUs);
  }

  requestFailureReply(attachment) {
    requestReply(true, encodeAttachment(attachment));
  }

  requestReply(attachment, timeoutUs) {
    requestReply(false, encodeAttachment(attachment), computeRequestDeadline(timeoutUs));
  }

  request(target, payload, options) {
    return awaitReply(options, () => host.sendMessage(target, payload));
  }

  awaitReply(options) {
    return awaitReply(options, () => {});
  }
}

for (const name of ["sendMessage", "emitEvent", "writeOutput", "cancelTimer"])
  Context.prototype[name] = host[name];
