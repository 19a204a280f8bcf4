/** Rewrites an uploaded module into the metered one that an engine runs. */

import { ensure, ensureAtMost } from "../errors.js";
import { concatenateBytes, decodeText, encodePayload } from "../protocol/bytes.js";
import { Reader } from "../protocol/codec.js";
import {
  encodeUnsigned,
  Opcode,
  readSized,
  readUnsigned,
  readValueType,
  readVector,
  ValueType,
} from "./binary.js";
import {
  instrumentBody,
  type ModuleLayout,
  normalizeForValidation,
  readInstruction,
} from "./instrument.js";
import { buildHelpers, type FunctionType, HelperOffset, Metering } from "./metering.js";

const HEADER_BYTES = 8;
const FUNCTION_TYPE_TAG = 0x60;
/** `sub final` without supertypes, which is what a plain function type abbreviates. */
const FINAL_SUBTYPE_TAG = 0x4f;
const FUNCTION_REFERENCE_TYPE = 0x70;
/** `ref null`, which the short form of a reference type omits. */
export const NULLABLE_REFERENCE_TAG = 0x63;
export const SectionId = {
  custom: 0,
  type: 1,
  import: 2,
  function: 3,
  table: 4,
  memory: 5,
  global: 6,
  export: 7,
  start: 8,
  element: 9,
  code: 10,
  dataCount: 12,
} as const;
export const ExternalKind = { function: 0, memory: 2, global: 3 } as const;

const ZERO_I32_GLOBAL = [ValueType.i32, 1, Opcode.i32Const, 0, Opcode.end];
const ZERO_I64_GLOBAL = [ValueType.i64, 1, Opcode.i64Const, 0, Opcode.end];

export interface RewrittenModule {
  bytes: Uint8Array<ArrayBuffer>;
  initialPages: number;
  /** Infinity if the module declares no maximum. */
  maximumPages: number;
  mutableGlobalCount: number;
  /** Whether the module declares that its export and migration keep every value, or fail. */
  isMarked: boolean;
}

/** A module's sections by id. An absent section reads as an empty vector. */
export class Sections {
  readonly contents = new Map<number, Uint8Array>();
  readonly #header: Uint8Array;

  constructor(module: Uint8Array) {
    const reader = new Reader(module);
    this.#header = reader.readBytes(HEADER_BYTES);
    while (reader.remainingLength > 0) {
      const id = reader.readByte();
      ensureAtMost("section id", id, SectionId.dataCount);
      this.contents.set(id, readSized(reader));
    }
  }

  openSection(id: number): Reader {
    return new Reader(this.contents.get(id) ?? Uint8Array.of(0));
  }

  readItems<T>(id: number, readItem: (reader: Reader) => T): T[] {
    return readVector(this.openSection(id), readItem);
  }

  appendItems(id: number, items: ArrayLike<number>[]): void {
    const reader = this.openSection(id);
    const count = encodeUnsigned(readUnsigned(reader) + items.length);
    this.contents.set(
      id,
      concatenateBytes([count, reader.readBytes(reader.remainingLength), ...items]),
    );
  }

  replaceItems(id: number, items: ArrayLike<number>[]): void {
    this.contents.delete(id);
    this.appendItems(id, items);
  }

  encodeModule(): Uint8Array<ArrayBuffer> {
    const sorted = [...this.contents].sort(([first], [second]) => first - second);
    return concatenateBytes([
      this.#header,
      ...sorted.flatMap(([id, content]) => [[id], encodeSized(content)]),
    ]);
  }
}

export function encodeSized(content: ArrayLike<number>): Uint8Array {
  return concatenateBytes([encodeUnsigned(content.length), content]);
}

export function readType(reader: Reader): FunctionType {
  let tag = reader.readByte();
  if (tag === FINAL_SUBTYPE_TAG && readUnsigned(reader) === 0) tag = reader.readByte();
  ensure(tag === FUNCTION_TYPE_TAG, "only function types are supported");
  const type = {
    parameters: readVector(reader, readValueType),
    results: readVector(reader, readValueType),
  };
  ensureAtMost("result count", type.results.length, 1);
  return type;
}

export function encodeType({ parameters, results }: FunctionType): number[] {
  return [FUNCTION_TYPE_TAG, ...encodeSized(parameters), ...encodeSized(results)];
}

/** Reads a table and returns its shortest encoding. */
function normalizeTable(reader: Reader): number[] {
  const tag = reader.readByte();
  const elementType = tag === NULLABLE_REFERENCE_TAG ? reader.readByte() : tag;
  const flags = reader.readByte();
  ensure(elementType === FUNCTION_REFERENCE_TYPE && flags <= 1, "unsupported table type");
  const limits = Array.from({ length: flags + 1 }, () => readUnsigned(reader));
  return [elementType, flags, ...limits.flatMap(encodeUnsigned)];
}

export function readImport(reader: Reader): { name: string; typeIndex: number } {
  const module = decodeText(readSized(reader));
  const name = decodeText(readSized(reader)) ?? "";
  ensure(
    module === "veract" && reader.readByte() === ExternalKind.function,
    'a module may import only functions from "veract"',
  );
  return { name, typeIndex: readUnsigned(reader) };
}

function readMemory(reader: Reader) {
  const flags = reader.readByte();
  ensure(flags <= 1, "shared and 64-bit memories are unsupported");
  return {
    initialPages: readUnsigned(reader),
    maximumPages: flags === 1 ? readUnsigned(reader) : Infinity,
  };
}

function readGlobal(reader: Reader) {
  const global = { type: readValueType(reader), isMutable: reader.readByte() === 1 };
  while (readInstruction(reader).opcode !== Opcode.end);
  return global;
}

export function readExport(reader: Reader) {
  return {
    name: decodeText(readSized(reader)) ?? "",
    kind: reader.readByte(),
    index: readUnsigned(reader),
  };
}

export function encodeExport(name: string, kind: number, index: number): number[] {
  return [...encodeSized(encodePayload(name)), kind, ...encodeUnsigned(index)];
}

/** Returns the function index of `veract_handle`. */
function findHandler(sections: Sections): number {
  const handler = sections
    .readItems(SectionId.export, readExport)
    .find(({ name }) => name === "veract_handle");
  ensure(
    handler?.kind === ExternalKind.function,
    "the module does not export the function veract_handle",
  );
  return handler.index;
}

/** Encodes the original module without the valid parts that some engines refuse. */
function encodeForValidation(original: Sections, handler: number): Uint8Array<ArrayBuffer> {
  const sections = new Sections(original.encodeModule());
  const bodies = sections.readItems(SectionId.code, readSized).map(normalizeForValidation);
  sections.replaceItems(SectionId.code, bodies.map(encodeSized));
  sections.replaceItems(SectionId.export, [encodeExport("", ExternalKind.function, handler)]);
  sections.contents.delete(SectionId.dataCount);
  return sections.encodeModule();
}

function buildExports(
  sections: Sections,
  { functionCount, metering }: ModuleLayout,
  handler: number,
): number[][] {
  const exports: [name: string, kind: number, index: number][] = [
    ["memory", ExternalKind.memory, 0],
    ["veract:fuel", ExternalKind.global, metering.fuelGlobal],
    ["veract:stack", ExternalKind.global, metering.stackGlobal],
    ["veract:page_limit", ExternalKind.global, metering.pageLimitGlobal],
    ["veract:get_global", ExternalKind.function, functionCount + HelperOffset.getGlobal],
    ["veract:set_global", ExternalKind.function, functionCount + HelperOffset.setGlobal],
    ["veract_handle", ExternalKind.function, handler],
  ];
  if (sections.contents.has(SectionId.start)) {
    exports.push([
      "veract:start",
      ExternalKind.function,
      readUnsigned(sections.openSection(SectionId.start)),
    ]);
  }
  return exports.map((entry) => encodeExport(...entry));
}

/** Returns the metered form of `module`, byte for byte as the VM specification defines it. */
export function rewriteModule(module: Uint8Array): RewrittenModule {
  const sections = new Sections(module);
  const types = sections.readItems(SectionId.type, readType);
  sections.replaceItems(SectionId.type, types.map(encodeType));
  const tables = sections.readItems(SectionId.table, normalizeTable);
  if (tables.length > 0) sections.replaceItems(SectionId.table, tables);
  else sections.contents.delete(SectionId.table);
  sections.contents.delete(SectionId.custom);
  const handler = findHandler(sections);
  // A valid module cannot refer to the globals, locals and functions that the rewrite appends.
  ensure(
    WebAssembly.validate(module.slice()) ||
      WebAssembly.validate(encodeForValidation(sections, handler)),
    "the module is not valid WebAssembly",
  );
  const importCount = sections.readItems(SectionId.import, readImport).length;
  const functionTypes = sections.readItems(
    SectionId.function,
    (reader) => types[readUnsigned(reader)],
  );
  const [memory, ...otherMemories] = sections.readItems(SectionId.memory, readMemory);
  ensure(memory && otherMemories.length === 0, "the module must define exactly one memory");
  const globals = sections.readItems(SectionId.global, readGlobal);
  const mutableGlobals = globals.flatMap(({ type, isMutable }, index) =>
    isMutable ? [{ index, type }] : [],
  );

  const exports = sections.readItems(SectionId.export, readExport);
  const isMarked = exports.some(({ name }) => name === "veract_lossless");

  const metering = new Metering(globals.length);
  const layout = { importCount, functionCount: importCount + functionTypes.length, metering };
  const helpers = buildHelpers(metering, mutableGlobals);
  const bodies = sections.readItems(SectionId.code, readSized).map((body, index) => {
    const type = functionTypes[index];
    ensure(type, `function ${index} has no type`);
    return instrumentBody(body, type, layout);
  });
  sections.appendItems(SectionId.type, helpers.map(encodeType));
  sections.appendItems(
    SectionId.function,
    helpers.map((_, offset) => encodeUnsigned(types.length + offset)),
  );
  sections.appendItems(SectionId.global, [ZERO_I64_GLOBAL, ZERO_I32_GLOBAL, ZERO_I32_GLOBAL]);
  sections.replaceItems(SectionId.export, buildExports(sections, layout, handler));
  sections.replaceItems(
    SectionId.code,
    [...bodies, ...helpers.map(({ body }) => body)].map(encodeSized),
  );
  for (const id of [SectionId.start, SectionId.dataCount]) sections.contents.delete(id);
  return {
    bytes: sections.encodeModule(),
    ...memory,
    mutableGlobalCount: mutableGlobals.length,
    isMarked,
  };
}
