/**
 * Runs a rewritten module with its call stack on the heap, for a transaction that exhausts the
 * engine's stack. It works on the memory and the globals of the compiled instance.
 */

import { ensure } from "../errors.js";
import { Opcode, ValueType } from "./binary.js";
import { createPrimitive, type Primitive } from "./primitives.js";
import { getItem, type Operation, Program } from "./program.js";

/** Bounds the time of one call. */
const MAX_OPERATION_COUNT = 2 ** 29;
const MAX_ADDRESS = 2n ** 32n - 1n;

/** The exports that hold an instance's state. */
export interface StateExports {
  memory: WebAssembly.Memory;
  "veract:fuel": { value: bigint };
  "veract:stack": { value: number };
  "veract:page_limit": { value: number };
  "veract:get_global": (ordinal: number) => bigint;
  "veract:set_global": (ordinal: number, bits: bigint) => void;
}

type HostFunction = (...values: (number | bigint)[]) => void;

/** Where a branch continues, with `valueCount` operands above `stackHeight`. */
interface Label {
  operationIndex: number;
  stackHeight: number;
  valueCount: number;
}

interface Frame {
  operations: Operation[];
  nextIndex: number;
  locals: bigint[];
  /** The first is that of the function's body. */
  labels: Label[];
}

interface GlobalAccess {
  readValue: () => bigint;
  writeValue: (value: bigint) => void;
}

function bindI32Global(global: { value: number }): GlobalAccess {
  return {
    readValue: () => BigInt(global.value >>> 0),
    writeValue: (value) => (global.value = Number(value)),
  };
}

export class Interpreter {
  readonly #program: Program;
  readonly #globals: GlobalAccess[];
  readonly #primitives = new Map<number, Primitive>();
  #stack: bigint[] = [];
  #frames: Frame[] = [];

  constructor(
    module: Uint8Array,
    private readonly state: StateExports,
    private readonly imports: WebAssembly.Imports,
  ) {
    this.#program = new Program(module);
    const fuel = state["veract:fuel"];
    const meteringGlobals: GlobalAccess[] = [
      { readValue: () => fuel.value, writeValue: (value) => (fuel.value = value) },
      bindI32Global(state["veract:stack"]),
      bindI32Global(state["veract:page_limit"]),
    ];
    const guestGlobals = this.#program.globals
      .slice(0, -meteringGlobals.length)
      .map(({ ordinal, initialValue }): GlobalAccess => ({
        readValue: () =>
          ordinal === undefined ? initialValue : state["veract:get_global"](ordinal),
        writeValue: (value) => state["veract:set_global"](ordinal ?? -1, value),
      }));
    this.#globals = [...guestGlobals, ...meteringGlobals];
  }

  /** Calls the exported function `name`, which has no result. Traps are `WebAssembly.RuntimeError`s. */
  callExport(name: string, values: number[]): void {
    const index = this.#program.exportedFunctions.get(name);
    ensure(index !== undefined, `the module does not export ${name}`);
    [this.#stack, this.#frames] = [values.map(BigInt), []];
    this.#callFunction(index);
    let operationCount = 0;
    for (let frame = this.#frames.at(-1); frame; frame = this.#frames.at(-1)) {
      const operation = frame.operations[frame.nextIndex++];
      if (operation) this.#runOperation(frame, operation);
      else this.#frames.pop();
      if (++operationCount > MAX_OPERATION_COUNT)
        throw new RangeError(
          `a call exhausts its stack, and needs over ${MAX_OPERATION_COUNT} interpreted instructions`,
        );
    }
  }

  #popValue(): bigint {
    const value = this.#stack.pop();
    ensure(value !== undefined, "the operand stack is empty");
    return value;
  }

  #popValues(count: number): bigint[] {
    return this.#stack.splice(this.#stack.length - count);
  }

  #callFunction(index: number): void {
    const { parameters, results } = getItem(this.#program.functionTypes, index);
    const values = this.#popValues(parameters.length);
    const importName = this.#program.importNames[index];
    if (importName !== undefined) {
      // Host functions take integers, and have no result.
      const hostFunction = this.imports.veract?.[importName] as HostFunction;
      hostFunction(
        ...values.map((value, index) =>
          parameters[index] === ValueType.i64 ? value : Number(value) | 0,
        ),
      );
      return;
    }
    const { localCount, operations } = this.#program.getBody(index);
    const locals = values.concat(Array<bigint>(localCount).fill(0n));
    const label = {
      operationIndex: operations.length,
      stackHeight: this.#stack.length,
      valueCount: results.length,
    };
    this.#frames.push({ operations, nextIndex: 0, locals, labels: [label] });
  }

  /** Leaves the label at `depth`, and those inside it. A loop's label leads to its `loop`, which adds it again. */
  #takeBranch(frame: Frame, depth: number): void {
    const { operationIndex, stackHeight, valueCount } = getItem(frame.labels, -1 - depth);
    frame.labels.length -= depth + 1;
    frame.nextIndex = operationIndex;
    this.#stack.splice(stackHeight, this.#stack.length - stackHeight - valueCount);
  }

  #runOperation(frame: Frame, operation: Operation): void {
    const { opcode, immediates } = operation;
    const stack = this.#stack;
    const immediate = immediates[0] ?? 0;
    switch (opcode) {
      case Opcode.unreachable:
        throw new WebAssembly.RuntimeError("unreachable");
      case Opcode.nop:
        break;
      case Opcode.loop:
        frame.labels.push({
          operationIndex: frame.nextIndex - 1,
          stackHeight: stack.length,
          valueCount: 0,
        });
        break;
      case Opcode.block:
      case Opcode.if:
        if (opcode === Opcode.if && this.#popValue() === 0n)
          frame.nextIndex = operation.elseIndex ?? operation.endIndex - 1;
        frame.labels.push({
          operationIndex: operation.endIndex,
          stackHeight: stack.length,
          valueCount: immediate,
        });
        break;
      case Opcode.end:
        frame.labels.pop();
        break;
      case Opcode.else:
      case Opcode.br:
        this.#takeBranch(frame, immediate);
        break;
      case Opcode.brIf:
        if (this.#popValue() !== 0n) this.#takeBranch(frame, immediate);
        break;
      case Opcode.brTable:
        // The immediates are the count, the targets and the default.
        this.#takeBranch(
          frame,
          getItem(immediates, 1 + Math.min(Number(this.#popValue()), immediate)),
        );
        break;
      case Opcode.return:
        this.#takeBranch(frame, frame.labels.length - 1);
        break;
      case Opcode.call:
        this.#callFunction(immediate);
        break;
      case Opcode.callIndirect: {
        const { table, types, functionTypes } = this.#program;
        const index = table[Number(this.#popValue())];
        if (index === undefined || functionTypes[index] !== types[immediate])
          throw new WebAssembly.RuntimeError("the table has no such function");
        this.#callFunction(index);
        break;
      }
      case Opcode.drop:
        stack.pop();
        break;
      case Opcode.select:
        stack.splice(this.#popValue() === 0n ? -2 : -1, 1);
        break;
      case Opcode.localGet:
        stack.push(getItem(frame.locals, immediate));
        break;
      case Opcode.localSet:
        frame.locals[immediate] = this.#popValue();
        break;
      case Opcode.localTee:
        frame.locals[immediate] = getItem(stack, -1);
        break;
      case Opcode.globalGet:
        stack.push(getItem(this.#globals, immediate).readValue());
        break;
      case Opcode.globalSet:
        getItem(this.#globals, immediate).writeValue(this.#popValue());
        break;
      case Opcode.i32Const:
      case Opcode.i64Const:
      case Opcode.f32Const:
      case Opcode.f64Const:
        stack.push(operation.value);
        break;
      default:
        this.#runPrimitive(operation);
    }
  }

  #runPrimitive({ opcode, immediates }: Operation): void {
    const isAccess = opcode >= Opcode.i32Load && opcode <= Opcode.i64Store32;
    const key = opcode === Opcode.prefix ? 0x100 + getItem(immediates, 0) : opcode;
    let primitive = this.#primitives.get(key);
    if (!primitive) {
      primitive = createPrimitive([opcode, ...(isAccess ? [0, 0] : immediates)], this.state.memory);
      this.#primitives.set(key, primitive);
    }
    const operands = this.#popValues(primitive.length);
    if (isAccess) {
      // The largest address is beyond every guest's memory.
      const address = getItem(operands, 0) + BigInt(getItem(immediates, 1));
      operands[0] = address < MAX_ADDRESS ? address : MAX_ADDRESS;
    }
    const result = primitive(...operands);
    if (result !== undefined) this.#stack.push(result);
  }
}
