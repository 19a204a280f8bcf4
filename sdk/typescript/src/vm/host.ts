/** The host functions of the guest ABI. */

import { VerificationError } from "../errors.js";
import {
  decodeHex,
  decodeHexInto,
  EMPTY_BYTES,
  encodeHex,
  encodePayload,
  type Hex,
} from "../protocol/bytes.js";
import {
  type Body,
  bodyCodec,
  MAX_ATTACHMENT_BYTES,
  type Spawn,
  withController,
} from "../protocol/body.js";
import { decode, encode, u32 } from "../protocol/codec.js";
import { deriveProcessId, getShard, MAX_PAYLOAD_BYTES } from "../protocol/message.js";
import { MAX_EVENTS_PER_CALL, type Outcome, type ProcessEvent } from "../protocol/statements.js";
import {
  aliasCodec,
  formatTimerId,
  getAliasId,
  MAX_TIMER_COUNT,
  MAX_TIMESTAMP,
  type TimerId,
  type TimerOperation,
  type TimerView,
} from "./timers.js";

export const PAGE_BYTES = 65_536;
const TIMER_FUEL = 1000;
const MAX_EVENT_BYTES = 1 << 20;
const MAX_EVENT_TAG_BYTES = 64;
const CALL_FUEL = 100;
const CONTEXT_BYTES = 80;
export const MAX_OUTBOX_MESSAGES = 4096;
const MAX_OUTBOX_BYTES = 16 << 20;
const MAX_OUTPUT_BYTES = 1 << 20;
const MAX_ABORT_BYTES = 4096;
const INHERITED_SHARD = -1;

export const TransactionKind = {
  init: 0,
  message: 1,
  timer: 2,
  query: 3,
  export: 4,
  migrate: 5,
  reply: 6,
} as const;
const MISSING_TRANSFER_TEXTS = new Map<number, string>([
  [TransactionKind.export, "the module does not export its state"],
  [TransactionKind.migrate, "the module does not import a state"],
]);
const UNMARKED_EXPORT_TEXT =
  "the current module lacks the export `veract_lossless`, so its state could arrive without " +
  "some values, such as `#[serde(skip)]` fields; check its source, then call " +
  "`accept_unmarked_export` in the new module's `migrate`";
export const SenderKind = { none: 0, key: 1, process: 2 } as const;

/** Everything besides the guest's memory and globals that determines a call. */
export interface Transaction {
  kind: number;
  senderKind: number;
  sender: Hex;
  payload: Uint8Array;
  process: Hex;
  spawn: Spawn;
  shardCount: number;
  /** The shards among which a spawn that names none is placed; 0 for the process's own. */
  spreadShardCount: number;
  slot: bigint;
  timestamp: bigint;
  /** The number of messages that the slot's earlier transactions sent. */
  firstOutboxIndex: number;
  fuelLimit: bigint;
  /** The limit of an exported state. */
  maxStateBytes: number;
  timers: TimerView;
  /** For a timer in a loop: a new wake time up to this one becomes at least the slot's time, and exceeds this one. */
  wakeTime?: bigint;
  /** The microseconds by which the entry's timestamp exceeds `timestamp`. */
  delay?: bigint;
  /** The entry's version. In a query it is 6 after an entry of that version, and otherwise 3, the default. */
  version?: number;
  /** Empty except in a migration. */
  exportedState: Uint8Array;
  /** The old module's memory, in a migration that can read it. */
  previousMemory?: { initial: Uint8Array; current: Uint8Array };
  /** Whether `exportedState` is of an unmarked module, which the migration must accept. */
  needsAcceptance?: boolean;
  /** False in a query, an upgrade, and a slot that follows the legacy rules. */
  allowsRetirement?: boolean;
}

/** Unwinds the guest when a host function fails. */
export class HostCallError extends Error {
  constructor(
    readonly status: Outcome["status"],
    readonly output = EMPTY_BYTES,
  ) {
    super(status);
  }
}

function checkLimit(isWithinLimit: boolean, text: string): asserts isWithinLimit {
  if (!isWithinLimit) throw new HostCallError("limit_exceeded", encodePayload(text));
}

function decodeControlBody(bytes: Uint8Array): Body | undefined {
  try {
    const body = decode(bodyCodec, bytes);
    const isControl = body.action !== undefined && body.action.kind !== "reply";
    return isControl && !body.replyRequest && !body.deferral ? body : undefined;
  } catch (error) {
    if (error instanceof VerificationError) return undefined;
    throw error;
  }
}

/** The effects of one transaction. Pointers arrive as signed integers, and lengths as unsigned. */
export class HostCall {
  hostFuel = 0;
  readonly outbox: { target: Hex; body: Body }[] = [];
  readonly outputParts: Uint8Array[] = [];
  readonly events: ProcessEvent[] = [];
  readonly stateParts: Uint8Array[] = [];
  readonly timerOperations: TimerOperation[] = [];
  /** Null if the default timer was cleared, and undefined if it is unchanged. */
  defaultWakeTime: bigint | null | undefined;
  /** Whether a timer has got a later wake time than the guest asked for, to end a loop. */
  hasMovedTimer = false;
  /** Whether the guest has asked for a wake time before the slot's time. */
  hasPastWakeTime = false;
  /** Whether the process retires after this transaction. */
  isRetiring = false;
  /** Whether each timer of `timerOperations` is pending. */
  #isPending: Map<string, boolean> | undefined;
  #isTransferUsed = false;
  #isExportAccepted = false;
  #startedCount = 0;
  /** The length of `outbox` at the last `startTimer`. */
  #messageCountAtStart = 0;
  /** The new id of each timeout that the transaction has postponed. */
  #postponedIds: Map<string, TimerId> | undefined;
  #eventBytes = 0;
  #stateBytes = 0;
  #outboxBytes = 0;
  #outputBytes = 0;

  constructor(
    private readonly transaction: Transaction,
    private readonly memory: WebAssembly.Memory,
  ) {}

  /** The size of the messages and events. */
  get sentBytes(): number {
    return this.#outboxBytes + this.#eventBytes;
  }

  readContext(pointer: number): void {
    const { slot, timestamp, process, senderKind, sender } = this.transaction;
    const context = this.#getRange(pointer, CONTEXT_BYTES).fill(0);
    const view = new DataView(context.buffer, context.byteOffset);
    view.setBigUint64(0, slot, true);
    view.setBigUint64(8, timestamp, true);
    decodeHexInto(process, context, 16);
    view.setUint8(40, senderKind);
    decodeHexInto(sender, context, 48);
    this.#chargeFuel(0);
  }

  readPayload(pointer: number, length = this.transaction.payload.length): void {
    const { payload } = this.transaction;
    checkLimit(length <= payload.length, "read beyond the payload");
    this.#getRange(pointer, length).set(payload.subarray(0, length));
    this.#chargeFuel(length);
  }

  sendMessage(targetPointer: number, pointer: number, length: number): void {
    const [target, payload] = this.#readMessage(targetPointer, pointer, length);
    this.#appendMessage(target, { spawn: null, payload }, length);
  }

  spawnChild(
    isControlled: boolean,
    modulePointer: number,
    shardArgument: number,
    pointer: number,
    length: number,
    idPointer: number,
  ): void {
    const { process, slot, firstOutboxIndex, spreadShardCount } = this.transaction;
    this.#checkCapacity(length);
    const module = encodeHex(this.#getRange(modulePointer, 32));
    const spawn = withController(
      { ...this.transaction.spawn, module },
      isControlled ? process : null,
    );
    const payload = this.#getRange(pointer, length).slice();
    const shard = shardArgument === INHERITED_SHARD ? getShard(process) : shardArgument >>> 0;
    if (shardArgument !== INHERITED_SHARD) this.#checkShard(shard);
    const outboxIndex = firstOutboxIndex + this.outbox.length;
    let child = deriveProcessId(
      shard,
      { kind: "delivery", source: process, sourceSlot: slot, outboxIndex },
      spawn,
      payload,
    );
    if (shardArgument === INHERITED_SHARD && spreadShardCount > 0) {
      const spreadShard = decode(u32, decodeHex(child.slice(-8))) % spreadShardCount;
      child = spreadShard.toString(16).padStart(4, "0") + child.slice(4);
    }
    decodeHexInto(child, this.#getRange(idPointer, 24), 0);
    this.#appendMessage(child, { spawn, payload }, length);
  }

  /** Sends an encoded body that only a controller may send. */
  sendControlMessage(targetPointer: number, pointer: number, length: number): void {
    const [target, bytes] = this.#readMessage(targetPointer, pointer, length);
    const body = decodeControlBody(bytes);
    checkLimit(body !== undefined, "invalid control message");
    this.#appendMessage(target, body, length);
  }

  requestReply(isFailureOnly: boolean, pointer: number, length: number): void {
    checkLimit(length <= MAX_ATTACHMENT_BYTES, "attachment too large");
    checkLimit(this.#outboxBytes + length <= MAX_OUTBOX_BYTES, "outbox too large");
    const body = this.outbox.at(-1)?.body;
    checkLimit(body !== undefined && !body.replyRequest, "no message to request a reply to");
    body.replyRequest = { isFailureOnly, attachment: this.#getRange(pointer, length).slice() };
    if (!isFailureOnly && this.#messageCountAtStart === this.outbox.length) this.#postponeTimeout();
    this.#outboxBytes += length;
    this.#chargeFuel(length);
  }

  /** The request leaves only now, however long ago the guest's time is. */
  #postponeTimeout(): void {
    const { delay = 0n, timers, version = 3 } = this.transaction;
    const timer = this.timerOperations.at(-1);
    if (delay === 0n || !timer?.payload || timer.wakeTime + delay >= MAX_TIMESTAMP) return;
    if (version < 5 && timers.startedCount + this.#startedCount >= MAX_TIMER_COUNT) return;
    const id = { wakeTime: timer.wakeTime + delay, sequence: timer.sequence };
    this.timerOperations.pop();
    this.#isPending?.set(formatTimerId(timer), false);
    (this.#postponedIds ??= new Map()).set(formatTimerId(timer), id);
    this.#recordOperation({ ...timer, ...id });
    const payload = encode(aliasCodec, { originalWakeTime: timer.wakeTime, wakeTime: id.wakeTime });
    this.#recordOperation({ ...getAliasId(id), payload });
    this.#startedCount++;
  }

  emitEvent(tagPointer: number, tagLength: number, pointer: number, length: number): void {
    checkLimit(this.events.length < MAX_EVENTS_PER_CALL, "too many events");
    this.#eventBytes += tagLength + length;
    checkLimit(this.#eventBytes <= MAX_EVENT_BYTES, "events too large");
    const tag = this.#getRange(tagPointer, tagLength);
    checkLimit(
      tagLength >= 1 &&
        tagLength <= MAX_EVENT_TAG_BYTES &&
        tag.every((byte) => byte > 0x20 && byte < 0x7f),
      "event tag must be 1 to 64 visible ASCII characters",
    );
    this.events.push({
      tag: String.fromCharCode(...tag),
      data: this.#getRange(pointer, length).slice(),
    });
    this.#chargeFuel(tagLength + length);
  }

  /** A message waits for every due timer, so the wake times in a chain of timers must pass its arrival. */
  #adjustWakeTime(wakeTime: bigint): bigint {
    const { wakeTime: fired = 0n, timestamp } = this.transaction;
    this.hasPastWakeTime ||= wakeTime < timestamp;
    if (wakeTime > fired) return wakeTime;
    this.hasMovedTimer = true;
    return timestamp > fired || timestamp === MAX_TIMESTAMP ? timestamp : fired + 1n;
  }

  readDelay(pointer: number): void {
    this.#getView(pointer, 8).setBigUint64(0, this.transaction.delay ?? 0n, true);
    this.#chargeFuel(0);
  }

  readLimits(pointer: number): void {
    const { fuelPerMessage, memoryPages } = this.transaction.spawn;
    const view = this.#getView(pointer, 16);
    view.setBigUint64(0, fuelPerMessage, true);
    view.setBigUint64(8, BigInt(memoryPages), true);
    this.#chargeFuel(0);
  }

  setTimer(wakeTime: bigint): void {
    this.defaultWakeTime = wakeTime === 0n ? null : this.#adjustWakeTime(wakeTime);
    this.#chargeFuel(0);
  }

  startTimer(wakeTime: bigint, pointer: number, length: number, idPointer: number): void {
    const { lastSequence, startedCount } = this.transaction.timers;
    checkLimit(length <= MAX_ATTACHMENT_BYTES, "timer payload too large");
    checkLimit(startedCount + this.#startedCount < MAX_TIMER_COUNT, "too many timers");
    const payload = this.#getRange(pointer, length).slice();
    const sequence = lastSequence + BigInt(++this.#startedCount);
    const timer = {
      wakeTime: this.#adjustWakeTime(wakeTime === 0n ? 1n : wakeTime),
      sequence,
      payload,
    };
    const view = this.#getView(idPointer, 16);
    view.setBigUint64(0, timer.wakeTime, true);
    view.setBigUint64(8, sequence, true);
    this.#recordOperation(timer);
    this.#messageCountAtStart = this.outbox.length;
    this.#chargeFuel(TIMER_FUEL + length);
  }

  cancelTimer(idPointer: number, resultPointer: number): void {
    const view = this.#getView(idPointer, 16);
    const id = { wakeTime: view.getBigUint64(0, true), sequence: view.getBigUint64(8, true) };
    const isTimerPending = (timer: TimerId) =>
      this.#isPending?.get(formatTimerId(timer)) ?? this.transaction.timers.hasTimer(timer);
    const currentId = isTimerPending(id)
      ? id
      : (this.#postponedIds?.get(formatTimerId(id)) ?? this.transaction.timers.findPostponedId(id));
    const wasPending = currentId !== undefined && isTimerPending(currentId);
    this.#getRange(resultPointer, 1).fill(Number(wasPending));
    if (wasPending) this.#recordOperation(currentId);
    if (wasPending && currentId !== id) this.#recordOperation(getAliasId(id));
    this.#chargeFuel(TIMER_FUEL);
  }

  writeState(pointer: number, length: number): void {
    this.#useTransfer(TransactionKind.export);
    this.#stateBytes += length;
    checkLimit(this.#stateBytes <= this.transaction.maxStateBytes, "exported state too large");
    const part = this.#getRange(pointer, length);
    if (length > 0) this.stateParts.push(part.slice());
    this.#chargeFuel(length);
  }

  readStateSize(pointer: number): void {
    this.#useTransfer(TransactionKind.migrate);
    this.#getView(pointer, 4).setUint32(0, this.transaction.exportedState.length, true);
    this.#chargeFuel(0);
  }

  readState(offset: number, pointer: number, length: number): void {
    const { exportedState } = this.transaction;
    this.#useTransfer(TransactionKind.migrate);
    checkLimit(offset + length <= exportedState.length, "read beyond the exported state");
    this.#getRange(pointer, length).set(exportedState.subarray(offset, offset + length));
    this.#chargeFuel(length);
  }

  readPreviousMemory(isInitial: boolean, address: number, pointer: number, length: number): void {
    this.#checkTransferKind(TransactionKind.migrate);
    const memory =
      this.transaction.previousMemory?.[isInitial ? "initial" : "current"] ?? EMPTY_BYTES;
    this.#getRange(pointer, length)
      .fill(0)
      .set(memory.subarray(address, address + length));
    this.#chargeFuel(length);
  }

  acceptUnmarkedExport(): void {
    this.#checkTransferKind(TransactionKind.migrate);
    this.#isExportAccepted = true;
    this.#chargeFuel(0);
  }

  retireProcess(): void {
    checkLimit(this.transaction.allowsRetirement ?? false, "no retirement in this call");
    this.isRetiring = true;
    this.#chargeFuel(0);
  }

  /** Fails a call of an upgrade that ignored the transfer, or took a state that may be incomplete. */
  checkTransfer(): void {
    const text = MISSING_TRANSFER_TEXTS.get(this.transaction.kind);
    if (text && !this.#isTransferUsed)
      throw new HostCallError("not_upgradable", encodePayload(text));
    if (this.transaction.needsAcceptance && !this.#isExportAccepted)
      throw new HostCallError("not_upgradable", encodePayload(UNMARKED_EXPORT_TEXT));
  }

  writeOutput(pointer: number, length: number): void {
    this.#outputBytes += length;
    checkLimit(this.#outputBytes <= MAX_OUTPUT_BYTES, "output too large");
    const part = this.#getRange(pointer, length);
    if (length > 0) this.outputParts.push(part.slice());
    this.#chargeFuel(length);
  }

  abortTransaction(pointer: number, length: number): never {
    throw new HostCallError(
      "aborted",
      this.#getRange(pointer, Math.min(length, MAX_ABORT_BYTES)).slice(),
    );
  }

  #getRange(pointer: number, length: number): Uint8Array {
    const { buffer } = this.memory;
    const offset = pointer >>> 0;
    if (offset + length > buffer.byteLength) throw new HostCallError("trapped");
    return new Uint8Array(buffer, offset, length);
  }

  #getView(pointer: number, length: number): DataView {
    const { buffer, byteOffset } = this.#getRange(pointer, length);
    return new DataView(buffer, byteOffset, length);
  }

  #readMessage(targetPointer: number, pointer: number, length: number): [Hex, Uint8Array] {
    this.#checkCapacity(length);
    const target = encodeHex(this.#getRange(targetPointer, 24));
    const bytes = this.#getRange(pointer, length).slice();
    this.#checkShard(getShard(target));
    return [target, bytes];
  }

  #recordOperation(operation: TimerOperation): void {
    this.timerOperations.push(operation);
    (this.#isPending ??= new Map()).set(formatTimerId(operation), operation.payload !== undefined);
  }

  #checkTransferKind(kind: number): void {
    checkLimit(this.transaction.kind === kind, "no state transfer in this call");
  }

  #useTransfer(kind: number): void {
    this.#checkTransferKind(kind);
    this.#isTransferUsed = true;
  }

  #checkCapacity(length: number): void {
    checkLimit(length <= MAX_PAYLOAD_BYTES, "payload too large");
    checkLimit(this.outbox.length < MAX_OUTBOX_MESSAGES, "too many messages in outbox");
    checkLimit(this.#outboxBytes + length <= MAX_OUTBOX_BYTES, "outbox too large");
  }

  #checkShard(shard: number): void {
    checkLimit(shard < this.transaction.shardCount, "target shard out of range");
  }

  #appendMessage(target: Hex, body: Body, length: number): void {
    this.outbox.push({ target, body });
    this.#outboxBytes += length;
    this.#chargeFuel(length);
  }

  #chargeFuel(byteCount: number): void {
    this.hostFuel += CALL_FUEL + byteCount;
    if (this.hostFuel > this.transaction.fuelLimit) throw new HostCallError("out_of_fuel");
  }
}

/** Returns a guest's imports, which act on the call that `getCall` returns. */
export function createImports(getCall: () => HostCall): WebAssembly.Imports {
  return {
    veract: {
      read_context: (pointer: number) => getCall().readContext(pointer),
      read_delay: (pointer: number) => getCall().readDelay(pointer),
      read_limits: (pointer: number) => getCall().readLimits(pointer),
      read_payload: (pointer: number) => getCall().readPayload(pointer),
      read_payload_prefix: (pointer: number, length: number) =>
        getCall().readPayload(pointer, length >>> 0),
      send: (target: number, pointer: number, length: number) =>
        getCall().sendMessage(target, pointer, length >>> 0),
      spawn: (module: number, shard: number, pointer: number, length: number, id: number) =>
        getCall().spawnChild(false, module, shard, pointer, length >>> 0, id),
      spawn_controlled: (
        module: number,
        shard: number,
        pointer: number,
        length: number,
        id: number,
      ) => getCall().spawnChild(true, module, shard, pointer, length >>> 0, id),
      control: (target: number, pointer: number, length: number) =>
        getCall().sendControlMessage(target, pointer, length >>> 0),
      request_reply: (isFailureOnly: number, pointer: number, length: number) =>
        getCall().requestReply(isFailureOnly !== 0, pointer, length >>> 0),
      emit_event: (tag: number, tagLength: number, pointer: number, length: number) =>
        getCall().emitEvent(tag, tagLength >>> 0, pointer, length >>> 0),
      start_timer: (wakeTime: bigint, pointer: number, length: number, id: number) =>
        getCall().startTimer(BigInt.asUintN(64, wakeTime), pointer, length >>> 0, id),
      cancel_timer: (id: number, result: number) => getCall().cancelTimer(id, result),
      write_state: (pointer: number, length: number) => getCall().writeState(pointer, length >>> 0),
      accept_unmarked_export: () => getCall().acceptUnmarkedExport(),
      retire: () => getCall().retireProcess(),
      read_state_size: (pointer: number) => getCall().readStateSize(pointer),
      read_state: (offset: number, pointer: number, length: number) =>
        getCall().readState(offset >>> 0, pointer, length >>> 0),
      read_previous_memory: (isInitial: number, address: number, pointer: number, length: number) =>
        getCall().readPreviousMemory(isInitial !== 0, address >>> 0, pointer, length >>> 0),
      set_timer: (wakeTime: bigint) => getCall().setTimer(BigInt.asUintN(64, wakeTime)),
      write_output: (pointer: number, length: number) =>
        getCall().writeOutput(pointer, length >>> 0),
      abort: (pointer: number, length: number) => getCall().abortTransaction(pointer, length >>> 0),
    },
  };
}
