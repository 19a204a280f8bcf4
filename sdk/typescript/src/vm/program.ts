/** Decodes a rewritten module for the interpreter. The engine has validated it. */

import { ensure } from "../errors.js";
import { Reader } from "../protocol/codec.js";
import {
  EMPTY_BLOCK_TYPE,
  Opcode,
  readSized,
  readUnsigned,
  readVector,
  skipInteger,
} from "./binary.js";
import { readInstruction, readLocalDeclarations } from "./instrument.js";
import type { FunctionType } from "./metering.js";
import {
  ExternalKind,
  NULLABLE_REFERENCE_TAG,
  readExport,
  readImport,
  readType,
  SectionId,
  Sections,
} from "./rewrite.js";

const FUNCTION_REFERENCE_OPCODE = 0xd2;
const ElementFlag = { hasTableIndex: 2, hasExpressions: 4 } as const;

export interface Operation {
  opcode: number;
  /** For a block, its result count. A load or store has its alignment and its offset. */
  immediates: number[];
  /** The bits of a constant. */
  value: bigint;
  /** For a block, the indexes after its `else` and its `end`. */
  elseIndex?: number;
  endIndex: number;
}

export interface FunctionBody {
  /** Without the parameters. */
  localCount: number;
  operations: Operation[];
}

/** Returns an item that validation guarantees. A negative `index` counts from the end. */
export function getItem<T>(items: readonly T[], index: number): T {
  const item = items.at(index);
  ensure(item !== undefined, () => `a valid module has no item ${index}`);
  return item;
}

function decodeConstant(opcode: number, bytes: Uint8Array): bigint {
  const digitBits = opcode >= Opcode.f32Const ? 8 : 7;
  const addDigit = (value: bigint, byte: number): bigint =>
    (value << BigInt(digitBits)) | BigInt(byte % 2 ** digitBits);
  const value = BigInt.asIntN(bytes.length * digitBits, bytes.reduceRight(addDigit, 0n));
  return opcode === Opcode.i32Const || opcode === Opcode.f32Const
    ? BigInt.asUintN(32, value)
    : value;
}

function readOperation(reader: Reader): Operation {
  const { opcode, bytes } = readInstruction(reader);
  const operation: Operation = { opcode, immediates: [], value: 0n, endIndex: 0 };
  const rest = new Reader(bytes.subarray(1));
  if (opcode >= Opcode.i32Const && opcode <= Opcode.f64Const)
    operation.value = decodeConstant(opcode, rest.bytes);
  else if (isBlock(opcode)) operation.immediates.push(bytes[1] === EMPTY_BLOCK_TYPE ? 0 : 1);
  else while (rest.remainingLength > 0) operation.immediates.push(readUnsigned(rest));
  return operation;
}

function isBlock(opcode: number): boolean {
  return opcode >= Opcode.block && opcode <= Opcode.if;
}

function readConstantExpression(reader: Reader): bigint {
  const { value } = readOperation(reader);
  ensure(reader.readByte() === Opcode.end, "an initializer is not a constant");
  return value;
}

/** Returns the function index of `ref.func`, or undefined for `ref.null`. */
function readReferenceExpression(reader: Reader): number | undefined {
  const [opcode, index] = [reader.readByte(), readUnsigned(reader)];
  reader.skipBytes(1);
  return opcode === FUNCTION_REFERENCE_OPCODE ? index : undefined;
}

function decodeBody(body: Uint8Array): FunctionBody {
  const reader = new Reader(body);
  const localCount = readLocalDeclarations(reader).reduce((sum, { count }) => sum + count, 0);
  const [operations, openBlocks]: [Operation[], Operation[]] = [[], []];
  while (reader.remainingLength > 0) {
    const operation = readOperation(reader);
    const [nextIndex, block] = [operations.push(operation), openBlocks.at(-1)];
    if (isBlock(operation.opcode)) openBlocks.push(operation);
    if (block && operation.opcode === Opcode.else) block.elseIndex = nextIndex;
    if (block && operation.opcode === Opcode.end) {
      block.endIndex = nextIndex;
      openBlocks.pop();
    }
  }
  return { localCount, operations };
}

export class Program {
  /** Equal types are the same object. */
  readonly types: FunctionType[];
  /** By function index, so the imports come first. */
  readonly functionTypes: FunctionType[];
  readonly importNames: string[];
  readonly exportedFunctions: Map<string, number>;
  /** `ordinal` counts the mutable globals, and is undefined for others. */
  readonly globals: { ordinal: number | undefined; initialValue: bigint }[];
  /** Function indexes. No instruction changes the table. */
  readonly table: (number | undefined)[] = [];
  readonly #encodedBodies: Uint8Array[];
  readonly #bodies: FunctionBody[] = [];

  constructor(module: Uint8Array) {
    const sections = new Sections(module);
    const types = sections.readItems(SectionId.type, readType);
    const distinctTypes = new Map(types.map((type) => [JSON.stringify(type), type]));
    this.types = types.map((type) => distinctTypes.get(JSON.stringify(type)) ?? type);
    const imports = sections.readItems(SectionId.import, readImport);
    this.importNames = imports.map(({ name }) => name);
    this.functionTypes = [
      ...imports.map(({ typeIndex }) => typeIndex),
      ...sections.readItems(SectionId.function, readUnsigned),
    ].map((index) => getItem(this.types, index));
    const exports = sections.readItems(SectionId.export, readExport);
    this.exportedFunctions = new Map(
      exports
        .filter(({ kind }) => kind === ExternalKind.function)
        .map(({ name, index }) => [name, index]),
    );
    let mutableCount = 0;
    this.globals = sections.readItems(SectionId.global, (reader) => {
      reader.skipBytes(1);
      const ordinal = reader.readByte() === 1 ? mutableCount++ : undefined;
      return { ordinal, initialValue: readConstantExpression(reader) };
    });
    sections.readItems(SectionId.element, (reader) => this.#readElementSegment(reader));
    this.#encodedBodies = sections.readItems(SectionId.code, readSized);
  }

  getBody(functionIndex: number): FunctionBody {
    const index = functionIndex - this.importNames.length;
    return (this.#bodies[index] ??= decodeBody(getItem(this.#encodedBodies, index)));
  }

  #readElementSegment(reader: Reader): void {
    const flags = readUnsigned(reader);
    if (flags & ElementFlag.hasTableIndex) skipInteger(reader);
    const offset = Number(readConstantExpression(reader));
    if (flags & ElementFlag.hasTableIndex && reader.readByte() === NULLABLE_REFERENCE_TAG)
      reader.skipBytes(1);
    const items = readVector(
      reader,
      flags & ElementFlag.hasExpressions ? readReferenceExpression : readUnsigned,
    );
    for (const [index, item] of items.entries()) this.table[offset + index] = item;
  }
}
