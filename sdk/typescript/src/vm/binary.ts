/** The parts of the WebAssembly binary format that the rewrite reads and writes. */

import { ensure } from "../errors.js";
import type { Reader } from "../protocol/codec.js";

export const ValueType = { i32: 0x7f, i64: 0x7e, f32: 0x7d, f64: 0x7c } as const;
export const EMPTY_BLOCK_TYPE = 0x40;

export const Opcode = {
  unreachable: 0x00,
  nop: 0x01,
  block: 0x02,
  loop: 0x03,
  if: 0x04,
  else: 0x05,
  end: 0x0b,
  br: 0x0c,
  brIf: 0x0d,
  brTable: 0x0e,
  return: 0x0f,
  call: 0x10,
  callIndirect: 0x11,
  drop: 0x1a,
  select: 0x1b,
  localGet: 0x20,
  localSet: 0x21,
  localTee: 0x22,
  globalGet: 0x23,
  globalSet: 0x24,
  i32Load: 0x28,
  i64Store32: 0x3e,
  memorySize: 0x3f,
  memoryGrow: 0x40,
  i32Const: 0x41,
  i64Const: 0x42,
  f32Const: 0x43,
  f64Const: 0x44,
  i32Eqz: 0x45,
  i32Eq: 0x46,
  i32LtS: 0x48,
  i32GtU: 0x4b,
  i64LtS: 0x53,
  f32Eq: 0x5b,
  f64Eq: 0x61,
  i32Add: 0x6a,
  i32Sub: 0x6b,
  i32ShrU: 0x76,
  i64Sub: 0x7d,
  i64Mul: 0x7e,
  f32Ceil: 0x8d,
  f32Max: 0x97,
  f64Ceil: 0x9b,
  f64Max: 0xa5,
  i32WrapI64: 0xa7,
  i64ExtendI32U: 0xad,
  f32DemoteF64: 0xb6,
  f64PromoteF32: 0xbb,
  i32ReinterpretF32: 0xbc,
  i64ReinterpretF64: 0xbd,
  f32ReinterpretI32: 0xbe,
  f64ReinterpretI64: 0xbf,
  i64Extend32S: 0xc4,
  prefix: 0xfc,
} as const;

/** The operations that follow `Opcode.prefix`. */
export const PrefixedOpcode = { i64TruncSatF64U: 7, memoryCopy: 10, memoryFill: 11 } as const;

export function readUnsigned(reader: Reader): number {
  let value = 0;
  for (let shift = 0; ; shift += 7) {
    ensure(shift < 35, "a LEB128 integer exceeds 32 bits");
    const byte = reader.readByte();
    value += (byte & 0x7f) * 2 ** shift;
    if (byte < 0x80) return value;
  }
}

export function skipInteger(reader: Reader): void {
  while (reader.readByte() >= 0x80);
}

export function readVector<T>(reader: Reader, readItem: (reader: Reader) => T): T[] {
  return Array.from({ length: readUnsigned(reader) }, () => readItem(reader));
}

/** Reads a length and that many bytes. */
export function readSized(reader: Reader): Uint8Array {
  return reader.readBytes(readUnsigned(reader));
}

export function checkValueType(type: number): number {
  ensure(
    type >= ValueType.f64 && type <= ValueType.i32,
    () => `unsupported value type 0x${type.toString(16)}`,
  );
  return type;
}

export function readValueType(reader: Reader): number {
  return checkValueType(reader.readByte());
}

/** Returns the shortest LEB128 of a non-negative `value` whose last byte is below `lastByteLimit`. */
function encodeInteger(value: number, lastByteLimit: number): number[] {
  return value < lastByteLimit
    ? [value]
    : [(value & 0x7f) | 0x80, ...encodeInteger(value >>> 7, lastByteLimit)];
}

export function encodeUnsigned(value: number): number[] {
  return encodeInteger(value, 0x80);
}

/** Encodes an instruction whose immediate is an index. */
export function encodeIndexed(opcode: number, index: number): number[] {
  return [opcode, ...encodeUnsigned(index)];
}

/** Encodes `i32.const` or `i64.const` with a non-negative `value`. */
export function encodeConstant(opcode: number, value: number): number[] {
  return [opcode, ...encodeInteger(value, 0x40)];
}

export function encodeIf(...body: number[]): number[] {
  return [Opcode.if, EMPTY_BLOCK_TYPE, ...body, Opcode.end];
}
