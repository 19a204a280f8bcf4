/** The host functions of the guest ABI. */

import {
  decodeHexInto,
  EMPTY_BYTES,
  encodeHex,
  encodePayload,
  type Hex,
} from "../protocol/bytes.js";
import {
  type Body,
  deriveProcessId,
  getShard,
  MAX_PAYLOAD_BYTES,
  type Spawn,
  type Timer,
} from "../protocol/message.js";
import type { Outcome } from "../protocol/statements.js";

const CALL_FUEL = 100;
const CONTEXT_BYTES = 80;
const MAX_OUTBOX_MESSAGES = 4096;
const MAX_OUTBOX_BYTES = 16 << 20;
const MAX_OUTPUT_BYTES = 1 << 20;
const MAX_ABORT_BYTES = 4096;
const INHERITED_SHARD = -1;

export const TransactionKind = { init: 0, message: 1, timer: 2, query: 3 } as const;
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
  slot: bigint;
  timestamp: bigint;
  /** The number of messages that the slot's timer transaction sent before this one. */
  firstOutboxIndex: number;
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

function checkLimit(isWithinLimit: boolean, text: string): void {
  if (!isWithinLimit) throw new HostCallError("limit_exceeded", encodePayload(text));
}

/** The effects of one transaction. Pointers arrive as signed integers, and lengths as unsigned. */
export class HostCall {
  hostFuel = 0;
  readonly outbox: { target: Hex; body: Body }[] = [];
  readonly outputParts: Uint8Array[] = [];
  /** The new timer; null if it was cleared, and undefined if it is unchanged. */
  timer: Timer | null | undefined;
  #outboxBytes = 0;
  #outputBytes = 0;

  constructor(
    private readonly transaction: Transaction,
    private readonly memory: WebAssembly.Memory,
  ) {}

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

  readPayload(pointer: number): void {
    const { payload } = this.transaction;
    this.#getRange(pointer, payload.length).set(payload);
    this.#chargeFuel(payload.length);
  }

  sendMessage(targetPointer: number, pointer: number, length: number): void {
    this.#checkCapacity(length);
    const target = encodeHex(this.#getRange(targetPointer, 24));
    const payload = this.#getRange(pointer, length).slice();
    this.#checkShard(getShard(target));
    this.#appendMessage(target, { spawn: null, payload });
  }

  spawnChild(
    modulePointer: number,
    shardArgument: number,
    pointer: number,
    length: number,
    idPointer: number,
  ): void {
    const { process, slot, firstOutboxIndex } = this.transaction;
    this.#checkCapacity(length);
    const spawn = {
      ...this.transaction.spawn,
      module: encodeHex(this.#getRange(modulePointer, 32)),
    };
    const payload = this.#getRange(pointer, length).slice();
    const shard = shardArgument === INHERITED_SHARD ? getShard(process) : shardArgument >>> 0;
    this.#checkShard(shard);
    const outboxIndex = firstOutboxIndex + this.outbox.length;
    const child = deriveProcessId(
      shard,
      { kind: "delivery", source: process, sourceSlot: slot, outboxIndex },
      spawn,
      payload,
    );
    decodeHexInto(child, this.#getRange(idPointer, 24), 0);
    this.#appendMessage(child, { spawn, payload });
  }

  setTimer(wakeTime: bigint): void {
    const { process, slot } = this.transaction;
    this.timer = wakeTime === 0n ? null : { target: process, sourceSlot: slot, wakeTime };
    this.#chargeFuel(0);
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

  #checkCapacity(length: number): void {
    checkLimit(length <= MAX_PAYLOAD_BYTES, "payload too large");
    checkLimit(this.outbox.length < MAX_OUTBOX_MESSAGES, "too many messages in outbox");
    checkLimit(this.#outboxBytes + length <= MAX_OUTBOX_BYTES, "outbox too large");
  }

  #checkShard(shard: number): void {
    checkLimit(shard < this.transaction.shardCount, "target shard out of range");
  }

  #appendMessage(target: Hex, body: Body): void {
    this.outbox.push({ target, body });
    this.#outboxBytes += body.payload.length;
    this.#chargeFuel(body.payload.length);
  }

  #chargeFuel(byteCount: number): void {
    this.hostFuel += CALL_FUEL + byteCount;
    if (this.hostFuel > this.transaction.spawn.fuelPerMessage)
      throw new HostCallError("out_of_fuel");
  }
}

/** Returns a guest's imports, which act on the call that `getCall` returns. */
export function createImports(getCall: () => HostCall): WebAssembly.Imports {
  return {
    veract: {
      read_context: (pointer: number) => getCall().readContext(pointer),
      read_payload: (pointer: number) => getCall().readPayload(pointer),
      send: (target: number, pointer: number, length: number) =>
        getCall().sendMessage(target, pointer, length >>> 0),
      spawn: (module: number, shard: number, pointer: number, length: number, id: number) =>
        getCall().spawnChild(module, shard, pointer, length >>> 0, id),
      set_timer: (wakeTime: bigint) => getCall().setTimer(BigInt.asUintN(64, wakeTime)),
      write_output: (pointer: number, length: number) =>
        getCall().writeOutput(pointer, length >>> 0),
      abort: (pointer: number, length: number) => getCall().abortTransaction(pointer, length >>> 0),
    },
  };
}
