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
import { instrumentBody, type ModuleLayout, readInstruction } from "./instrument.js";
import { buildHelpers, type FunctionType, HelperOffset, Metering } from "./metering.js";

const HEADER_BYTES = 8;
const FUNCTION_TYPE_TAG = 0x60;
const SectionId = {
  custom: 0,
  type: 1,
  import: 2,
  function: 3,
  memory: 5,
  global: 6,
  export: 7,
  start: 8,
  code: 10,
  dataCount: 12,
} as const;
const ExternalKind = { function: 0, memory: 2, global: 3 } as const;

const ZERO_I32_GLOBAL = [ValueType.i32, 1, Opcode.i32Const, 0, Opcode.end];
const ZERO_I64_GLOBAL = [ValueType.i64, 1, Opcode.i64Const, 0, Opcode.end];

export interface RewrittenModule {
  bytes: Uint8Array<ArrayBuffer>;
  initialPages: number;
  /** Infinity if the module declares no maximum. */
  maximumPages: number;
  mutableGlobalCount: number;
}

/** A module's sections by id. An absent section reads as an empty vector. */
class Sections {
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

function encodeSized(content: ArrayLike<number>): Uint8Array {
  return concatenateBytes([encodeUnsigned(content.length), content]);
}

function readType(reader: Reader): FunctionType {
  ensure(reader.readByte() === FUNCTION_TYPE_TAG, "only function types are supported");
  const type = {
    parameters: readVector(reader, readValueType),
    results: readVector(reader, readValueType),
  };
  ensureAtMost("result count", type.results.length, 1);
  return type;
}

/** Returns the import's type index. */
function readImport(reader: Reader): number {
  const module = decodeText(readSized(reader));
  readSized(reader);
  ensure(
    module === "veract" && reader.readByte() === ExternalKind.function,
    'a module may import only functions from "veract"',
  );
  return readUnsigned(reader);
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

function readExport(reader: Reader) {
  return {
    name: decodeText(readSized(reader)),
    kind: reader.readByte(),
    index: readUnsigned(reader),
  };
}

function buildExports(sections: Sections, { functionCount, metering }: ModuleLayout): number[][] {
  const handler = sections
    .readItems(SectionId.export, readExport)
    .find(({ name }) => name === "veract_handle");
  ensure(
    handler?.kind === ExternalKind.function,
    "the module does not export the function veract_handle",
  );
  const exports: [name: string, kind: number, index: number][] = [
    ["memory", ExternalKind.memory, 0],
    ["veract:fuel", ExternalKind.global, metering.fuelGlobal],
    ["veract:stack", ExternalKind.global, metering.stackGlobal],
    ["veract:page_limit", ExternalKind.global, metering.pageLimitGlobal],
    ["veract:get_global", ExternalKind.function, functionCount + HelperOffset.getGlobal],
    ["veract:set_global", ExternalKind.function, functionCount + HelperOffset.setGlobal],
    ["veract_handle", ExternalKind.function, handler.index],
  ];
  if (sections.contents.has(SectionId.start)) {
    exports.push([
      "veract:start",
      ExternalKind.function,
      readUnsigned(sections.openSection(SectionId.start)),
    ]);
  }
  return exports.map(([name, kind, index]) => [
    ...encodeSized(encodePayload(name)),
    kind,
    ...encodeUnsigned(index),
  ]);
}

/** Returns the metered form of `module`, byte for byte as the VM specification defines it. */
export function rewriteModule(module: Uint8Array): RewrittenModule {
  // A valid module cannot refer to the globals, locals and functions that the rewrite appends.
  ensure(WebAssembly.validate(module.slice()), "the module is not valid WebAssembly");
  const sections = new Sections(module);
  const types = sections.readItems(SectionId.type, readType);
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

  const metering = new Metering(globals.length);
  const layout = { importCount, functionCount: importCount + functionTypes.length, metering };
  const helpers = buildHelpers(metering, mutableGlobals);
  const bodies = sections.readItems(SectionId.code, readSized).map((body, index) => {
    const type = functionTypes[index];
    ensure(type, `function ${index} has no type`);
    return instrumentBody(body, type, layout);
  });
  sections.appendItems(
    SectionId.type,
    helpers.map(({ parameters, results }) => [
      FUNCTION_TYPE_TAG,
      ...encodeSized(parameters),
      ...encodeSized(results),
    ]),
  );
  sections.appendItems(
    SectionId.function,
    helpers.map((_, offset) => encodeUnsigned(types.length + offset)),
  );
  sections.appendItems(SectionId.global, [ZERO_I64_GLOBAL, ZERO_I32_GLOBAL, ZERO_I32_GLOBAL]);
  sections.replaceItems(SectionId.export, buildExports(sections, layout));
  sections.replaceItems(
    SectionId.code,
    [...bodies, ...helpers.map(({ body }) => body)].map(encodeSized),
  );
  for (const id of [SectionId.custom, SectionId.start, SectionId.dataCount])
    sections.contents.delete(id);
  return { bytes: sections.encodeModule(), ...memory, mutableGlobalCount: mutableGlobals.length };
}
