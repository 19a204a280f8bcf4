/** Splits a `br_table` that has more targets than engines accept. */

import { Writer } from "../protocol/codec.js";
import {
  EMPTY_BLOCK_TYPE,
  encodeConstant,
  encodeIndexed,
  encodeUnsigned,
  Opcode,
  ValueType,
} from "./binary.js";

/** The largest `br_table` that V8 and Wasmtime compile. */
export const MAX_ENGINE_TARGET_COUNT = 65_520;

export interface BranchTable {
  targets: number[];
  defaultLabel: number;
}

export function encodeBranchTable({ targets, defaultLabel }: BranchTable): number[] {
  return [Opcode.brTable, ...[targets.length, ...targets, defaultLabel].flatMap(encodeUnsigned)];
}

/** Returns the table of the distinct labels of `table`, in ascending order. It has the same type. */
export function deduplicateLabels({ targets, defaultLabel }: BranchTable): BranchTable {
  const labels = [...new Set(targets).add(defaultLabel)];
  return { targets: labels.sort((first, second) => first - second), defaultLabel };
}

/** Encodes code that behaves like `table`. `indexLocal` is an i32 scratch local. */
export function encodeSplitBranchTable(table: BranchTable, indexLocal: number): Uint8Array {
  const labelTable = deduplicateLabels(table);
  const labels = labelTable.targets;
  const ordinals = new Map(labels.map((label, ordinal) => [label, ordinal]));
  const getOrdinal = (label: number) => ordinals.get(label) ?? 0;
  const getIndex = encodeIndexed(Opcode.localGet, indexLocal);
  const setIndex = encodeIndexed(Opcode.localSet, indexLocal);

  const writer = new Writer();
  writer.writeBytes([...setIndex, Opcode.block, ValueType.i32]);
  writer.writeBytes(labels.flatMap(() => [Opcode.block, EMPTY_BLOCK_TYPE]));
  for (let start = 0; start < table.targets.length; start += MAX_ENGINE_TARGET_COUNT) {
    const part = table.targets.slice(start, start + MAX_ENGINE_TARGET_COUNT);
    const targets = part.map((label) => getOrdinal(label) + 1);
    writer.writeBytes([Opcode.block, EMPTY_BLOCK_TYPE, ...getIndex]);
    writer.writeBytes(encodeBranchTable({ targets, defaultLabel: 0 }));
    writer.writeBytes([Opcode.end, ...getIndex, ...encodeConstant(Opcode.i32Const, part.length)]);
    writer.writeBytes([Opcode.i32Sub, ...setIndex]);
  }
  writer.writeBytes(encodeIndexed(Opcode.br, getOrdinal(table.defaultLabel)));
  for (const ordinal of labels.keys()) {
    writer.writeBytes([Opcode.end, ...encodeConstant(Opcode.i32Const, ordinal)]);
    writer.writeBytes(encodeIndexed(Opcode.br, labels.length - 1 - ordinal));
  }
  writer.writeBytes([Opcode.end, ...encodeBranchTable(labelTable)]);
  return writer.getBytes();
}
