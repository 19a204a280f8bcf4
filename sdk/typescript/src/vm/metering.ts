/** The instruction sequences and helper functions that the rewrite adds. */

import {
  encodeConstant,
  encodeIf,
  encodeIndexed,
  Opcode,
  PrefixedOpcode,
  ValueType,
} from "./binary.js";

const { i32, i64, f32, f64 } = ValueType;
const FUEL_PER_PAGE = 1024;
const MINUS_ONE = [Opcode.i32Const, 0x7f];
const TRAP_IF_TRUE = encodeIf(Opcode.unreachable);

export const TO_BITS: Partial<Record<number, number[]>> = {
  [i32]: [Opcode.i64ExtendI32U],
  [f32]: [Opcode.i32ReinterpretF32, Opcode.i64ExtendI32U],
  [f64]: [Opcode.i64ReinterpretF64],
};
export const FROM_BITS: Partial<Record<number, number[]>> = {
  [i32]: [Opcode.i32WrapI64],
  [f32]: [Opcode.i32WrapI64, Opcode.f32ReinterpretI32],
  [f64]: [Opcode.f64ReinterpretI64],
};

/** The offset of each helper from the original function count. */
export const HelperOffset = { grow: 0, copy: 1, fill: 2, getGlobal: 3, setGlobal: 4 } as const;

export interface FunctionType {
  parameters: number[];
  results: number[];
}

export interface MutableGlobal {
  index: number;
  type: number;
}

/** Encodes the metering sequences for a module with `globalCount` original globals. */
export class Metering {
  readonly fuelGlobal: number;
  readonly stackGlobal: number;
  readonly pageLimitGlobal: number;
  /** Traps if the fuel is negative. */
  readonly fuelCheck: number[];

  constructor(globalCount: number) {
    this.fuelGlobal = globalCount;
    this.stackGlobal = globalCount + 1;
    this.pageLimitGlobal = globalCount + 2;
    this.fuelCheck = [
      ...encodeIndexed(Opcode.globalGet, this.fuelGlobal),
      Opcode.i64Const,
      0,
      Opcode.i64LtS,
      ...TRAP_IF_TRUE,
    ];
  }

  encodeCharge(fuel: number): number[] {
    return this.encodeDynamicCharge(encodeConstant(Opcode.i64Const, fuel));
  }

  /** Charges the i64 that the instructions `amount` compute. */
  encodeDynamicCharge(amount: number[]): number[] {
    return encodeUpdate(this.fuelGlobal, amount, Opcode.i64Sub);
  }

  encodeEnter(stackUnits: number): number[] {
    return [
      encodeUpdate(this.stackGlobal, encodeConstant(Opcode.i32Const, stackUnits), Opcode.i32Sub),
      encodeIndexed(Opcode.globalGet, this.stackGlobal),
      [Opcode.i32Const, 0, Opcode.i32LtS, ...TRAP_IF_TRUE],
    ].flat();
  }

  encodeLeave(stackUnits: number): number[] {
    return encodeUpdate(
      this.stackGlobal,
      encodeConstant(Opcode.i32Const, stackUnits),
      Opcode.i32Add,
    );
  }
}

function encodeUpdate(global: number, operand: number[], operator: number): number[] {
  return [
    ...encodeIndexed(Opcode.globalGet, global),
    ...operand,
    operator,
    ...encodeIndexed(Opcode.globalSet, global),
  ];
}

function encodeGrow(metering: Metering): number[] {
  const fuel = [
    Opcode.localGet,
    0,
    Opcode.i64ExtendI32U,
    ...encodeConstant(Opcode.i64Const, FUEL_PER_PAGE),
    Opcode.i64Mul,
  ];
  const setPageLimit = encodeIndexed(Opcode.globalSet, metering.pageLimitGlobal);
  return [
    [Opcode.memorySize, 0, Opcode.localSet, 1],
    [Opcode.localGet, 0, ...encodeIndexed(Opcode.globalGet, metering.pageLimitGlobal)],
    [Opcode.localGet, 1, Opcode.i32Sub, Opcode.i32GtU, ...encodeIf(...MINUS_ONE, Opcode.return)],
    [...metering.encodeDynamicCharge(fuel), ...metering.fuelCheck],
    [Opcode.localGet, 0, Opcode.memoryGrow, 0, ...MINUS_ONE, Opcode.i32Eq],
    encodeIf(...MINUS_ONE, ...setPageLimit, Opcode.unreachable),
    [Opcode.localGet, 1],
  ].flat();
}

function encodeBulkOperation(metering: Metering, operation: number[]): number[] {
  const fuel = [Opcode.localGet, 2, Opcode.i32Const, 3, Opcode.i32ShrU, Opcode.i64ExtendI32U];
  return [
    [...metering.encodeDynamicCharge(fuel), ...metering.fuelCheck],
    [Opcode.localGet, 0, Opcode.localGet, 1, Opcode.localGet, 2, Opcode.prefix, ...operation],
  ].flat();
}

/** Runs `encodeAccess` for the mutable global whose ordinal is the first parameter. */
function encodeDispatch(
  globals: MutableGlobal[],
  encodeAccess: (global: MutableGlobal) => number[],
): number[] {
  const cases = globals.flatMap((global, ordinal) => [
    ...[Opcode.localGet, 0, ...encodeConstant(Opcode.i32Const, ordinal), Opcode.i32Eq],
    ...encodeIf(...encodeAccess(global), Opcode.return),
  ]);
  return [...cases, Opcode.unreachable];
}

/** Returns the helper functions in the order of {@link HelperOffset}. */
export function buildHelpers(
  metering: Metering,
  globals: MutableGlobal[],
): (FunctionType & { body: number[] })[] {
  const defineHelper = (parameters: number[], results: number[], code: number[]) => ({
    parameters,
    results,
    body: [1, 1, i32, ...code, Opcode.end],
  });
  const getGlobal = encodeDispatch(globals, ({ index, type }) => [
    ...encodeIndexed(Opcode.globalGet, index),
    ...(TO_BITS[type] ?? []),
  ]);
  const setGlobal = encodeDispatch(globals, ({ index, type }) => [
    ...encodeIndexed(Opcode.localGet, 1),
    ...(FROM_BITS[type] ?? []),
    ...encodeIndexed(Opcode.globalSet, index),
  ]);
  return [
    defineHelper([i32], [i32], encodeGrow(metering)),
    defineHelper(
      [i32, i32, i32],
      [],
      encodeBulkOperation(metering, [PrefixedOpcode.memoryCopy, 0, 0]),
    ),
    defineHelper(
      [i32, i32, i32],
      [],
      encodeBulkOperation(metering, [PrefixedOpcode.memoryFill, 0]),
    ),
    defineHelper([i32], [i64], getGlobal),
    defineHelper([i32, i64], [], setGlobal),
  ];
}
