/** Adds fuel, stack accounting and NaN canonicalization to a function body. */

import { ensure } from "../errors.js";
import { Reader, Writer } from "../protocol/codec.js";
import {
  checkValueType,
  EMPTY_BLOCK_TYPE,
  encodeIndexed,
  encodeUnsigned,
  Opcode,
  PrefixedOpcode,
  readUnsigned,
  readValueType,
  readVector,
  skipInteger,
  ValueType,
} from "./binary.js";
import {
  type BranchTable,
  deduplicateLabels,
  encodeBranchTable,
  encodeSplitBranchTable,
  MAX_ENGINE_TARGET_COUNT,
} from "./branch-table.js";
import { type FunctionType, HelperOffset, type Metering } from "./metering.js";

const RUN_TERMINATORS = new Set<number>([
  Opcode.loop,
  Opcode.if,
  Opcode.else,
  Opcode.end,
  Opcode.br,
  Opcode.brIf,
  Opcode.brTable,
  Opcode.return,
  Opcode.unreachable,
]);
const PLAIN_OPCODES = new Set<number>([
  Opcode.unreachable,
  Opcode.nop,
  Opcode.else,
  Opcode.end,
  Opcode.return,
  Opcode.drop,
  Opcode.select,
]);
const SINGLE_INTEGER_OPCODES = new Set<number>([
  Opcode.br,
  Opcode.brIf,
  Opcode.memorySize,
  Opcode.i32Const,
  Opcode.i64Const,
]);
const ADDED_LOCAL_TYPES = [
  ValueType.i32,
  ValueType.i64,
  ValueType.f32,
  ValueType.f64,
  ValueType.i32,
];

/** For each float type: the offset of its scratch local, its canonical NaN and its comparison. */
const F32 = { localOffset: 2, nan: [Opcode.f32Const, 0, 0, 0xc0, 0x7f], equals: Opcode.f32Eq };
const F64 = {
  localOffset: 3,
  nan: [Opcode.f64Const, 0, 0, 0, 0, 0, 0, 0xf8, 0x7f],
  equals: Opcode.f64Eq,
};

/** What the instrumentation needs to know about the original module. */
export interface ModuleLayout {
  importCount: number;
  /** Includes the imports. */
  functionCount: number;
  metering: Metering;
}

interface Immediates {
  callee?: number;
  /** The helper that replaces the instruction. */
  helperOffset?: number;
  /** A `br_table` that engines refuse for its size. */
  largeTable?: BranchTable;
}

interface Instruction extends Immediates {
  opcode: number;
  bytes: Uint8Array;
}

function isInRange(opcode: number, first: number, last: number): boolean {
  return opcode >= first && opcode <= last;
}

function readPrefixedImmediates(reader: Reader): Immediates {
  const operation = readUnsigned(reader);
  if (operation <= PrefixedOpcode.i64TruncSatF64U) return {};
  skipInteger(reader);
  if (operation === PrefixedOpcode.memoryFill) return { helperOffset: HelperOffset.fill };
  ensure(operation === PrefixedOpcode.memoryCopy, `unsupported instruction 0xfc ${operation}`);
  skipInteger(reader);
  return { helperOffset: HelperOffset.copy };
}

function readImmediates(reader: Reader, opcode: number): Immediates {
  if (opcode === Opcode.call) return { callee: readUnsigned(reader) };
  if (opcode === Opcode.prefix) return readPrefixedImmediates(reader);
  if (opcode === Opcode.memoryGrow) {
    skipInteger(reader);
    return { helperOffset: HelperOffset.grow };
  }
  if (SINGLE_INTEGER_OPCODES.has(opcode) || isInRange(opcode, Opcode.localGet, Opcode.globalSet)) {
    skipInteger(reader);
  } else if (
    opcode === Opcode.callIndirect ||
    isInRange(opcode, Opcode.i32Load, Opcode.i64Store32)
  ) {
    skipInteger(reader);
    skipInteger(reader);
  } else if (isInRange(opcode, Opcode.block, Opcode.if)) {
    const blockType = reader.readByte();
    if (blockType !== EMPTY_BLOCK_TYPE) checkValueType(blockType);
  } else if (opcode === Opcode.brTable) {
    const table = { targets: readVector(reader, readUnsigned), defaultLabel: readUnsigned(reader) };
    if (table.targets.length > MAX_ENGINE_TARGET_COUNT) return { largeTable: table };
  } else if (opcode === Opcode.f32Const || opcode === Opcode.f64Const) {
    reader.skipBytes(opcode === Opcode.f32Const ? 4 : 8);
  } else {
    const isSupported =
      PLAIN_OPCODES.has(opcode) || isInRange(opcode, Opcode.i32Eqz, Opcode.i64Extend32S);
    ensure(isSupported, () => `unsupported instruction 0x${opcode.toString(16)}`);
  }
  return {};
}

/** Reads one instruction, and refuses any outside the deterministic feature set. */
export function readInstruction(reader: Reader): Instruction {
  const start = reader.offset;
  const opcode = reader.readByte();
  const { callee, helperOffset, largeTable } = readImmediates(reader, opcode);
  const bytes = reader.bytes.subarray(start, reader.offset);
  return { opcode, callee, helperOffset, largeTable, bytes };
}

/** Splits the remaining instructions into runs, each of which is charged at its start. */
function readRuns(reader: Reader): Instruction[][] {
  const runs: Instruction[][] = [];
  let run: Instruction[] = [];
  while (reader.remainingLength > 0) {
    const instruction = readInstruction(reader);
    run.push(instruction);
    if (RUN_TERMINATORS.has(instruction.opcode)) {
      runs.push(run);
      run = [];
    }
  }
  return runs;
}

/** Returns the type of the result if `opcode` can produce an engine-specific NaN. */
function getFloatType(opcode: number) {
  if (isInRange(opcode, Opcode.f32Ceil, Opcode.f32Max) || opcode === Opcode.f32DemoteF64)
    return F32;
  if (isInRange(opcode, Opcode.f64Ceil, Opcode.f64Max) || opcode === Opcode.f64PromoteF32)
    return F64;
  return undefined;
}

function writeInstruction(
  writer: Writer,
  { opcode, bytes, callee, helperOffset, largeTable }: Instruction,
  layout: ModuleLayout,
  localCount: number,
): void {
  if (largeTable) {
    writer.writeBytes(encodeSplitBranchTable(largeTable, localCount));
    return;
  }
  writer.writeBytes(
    helperOffset === undefined
      ? bytes
      : encodeIndexed(Opcode.call, layout.functionCount + helperOffset),
  );
  if (opcode === Opcode.callIndirect || (callee !== undefined && callee >= layout.importCount)) {
    writer.writeBytes(layout.metering.fuelCheck);
  }
  const floatType = getFloatType(opcode);
  if (floatType) {
    const local = localCount + floatType.localOffset;
    const getLocal = encodeIndexed(Opcode.localGet, local);
    writer.writeBytes([...encodeIndexed(Opcode.localTee, local), ...floatType.nan]);
    writer.writeBytes([...getLocal, ...getLocal, floatType.equals, Opcode.select]);
  }
}

export function readLocalDeclarations(reader: Reader): { count: number; type: number }[] {
  return readVector(reader, () => ({ count: readUnsigned(reader), type: readValueType(reader) }));
}

/** Returns a body that is valid if and only if `body` is, in encodings that every engine reads. */
export function normalizeForValidation(body: Uint8Array): Uint8Array {
  const reader = new Reader(body);
  const writer = new Writer();
  readLocalDeclarations(reader);
  writer.writeBytes(body.subarray(0, reader.offset));
  while (reader.remainingLength > 0) {
    const { bytes, helperOffset, largeTable } = readInstruction(reader);
    if (largeTable) {
      writer.writeBytes(encodeBranchTable(deduplicateLabels(largeTable)));
    } else if (helperOffset === HelperOffset.copy || helperOffset === HelperOffset.fill) {
      // The two instructions have the same type.
      writer.writeBytes([Opcode.prefix, PrefixedOpcode.memoryFill, 0]);
    } else {
      writer.writeBytes(bytes);
    }
  }
  return writer.getBytes();
}

export function instrumentBody(
  body: Uint8Array,
  type: FunctionType,
  layout: ModuleLayout,
): Uint8Array {
  const { metering } = layout;
  const reader = new Reader(body);
  const declarations = readLocalDeclarations(reader);
  const runs = readRuns(reader);
  const localCount = declarations.reduce((sum, { count }) => sum + count, type.parameters.length);
  const instructionCount = runs.reduce((sum, run) => sum + run.length, 0);
  const stackUnits = 8 + localCount + Math.floor(instructionCount / 16);

  const writer = new Writer();
  declarations.push(...ADDED_LOCAL_TYPES.map((type) => ({ count: 1, type })));
  writer.writeBytes(encodeUnsigned(declarations.length));
  for (const { count, type } of declarations) writer.writeBytes([...encodeUnsigned(count), type]);
  writer.writeBytes(metering.encodeEnter(stackUnits));
  for (const [index, run] of runs.entries()) {
    const isFirst = index === 0;
    writer.writeBytes(metering.encodeCharge(run.length + (isFirst ? localCount : 0)));
    if (isFirst || runs[index - 1]?.at(-1)?.opcode === Opcode.loop)
      writer.writeBytes(metering.fuelCheck);
    if (isFirst) writer.writeBytes([Opcode.block, type.results[0] ?? EMPTY_BLOCK_TYPE]);
    for (const instruction of run) {
      if (instruction.opcode === Opcode.return) writer.writeBytes(metering.encodeLeave(stackUnits));
      writeInstruction(writer, instruction, layout, localCount);
    }
  }
  writer.writeBytes([...metering.encodeLeave(stackUnits), Opcode.end]);
  return writer.getBytes();
}
