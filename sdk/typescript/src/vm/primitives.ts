/**
 * Runs single numeric and memory instructions on the engine, for the interpreter. Their results and
 * traps are therefore those of compiled code. Every value is the i64 of its zero-extended bits.
 */

import { ensure } from "../errors.js";
import { encodePayload } from "../protocol/bytes.js";
import { Opcode, ValueType } from "./binary.js";
import { FROM_BITS, type FunctionType, TO_BITS } from "./metering.js";
import {
  encodeExport,
  encodeSized,
  encodeType,
  ExternalKind,
  SectionId,
  Sections,
} from "./rewrite.js";

export type Primitive = (...operands: bigint[]) => bigint | undefined;

const { i32, i64 } = ValueType;
const EMPTY_MODULE = Uint8Array.of(0, 0x61, 0x73, 0x6d, 1, 0, 0, 0);
const VALUE_TYPES: number[] = Object.values(ValueType);
/** Includes the type of every instruction. The engine's validation selects the right one. */
const CANDIDATE_TYPES: FunctionType[] = [
  [],
  ...VALUE_TYPES.flatMap((type) => [[type], [type, type], [i32, type]]),
  [i32, i32, i32],
]
  .sort((first, second) => first.length - second.length)
  .flatMap((parameters) =>
    [[], ...VALUE_TYPES.map((type) => [type])].map((results) => ({ parameters, results })),
  );

/** By the bytes of the instruction. */
const compiledModules = new Map<string, WebAssembly.Module>();

function encodeModule(
  instruction: number[],
  { parameters, results }: FunctionType,
): Uint8Array<ArrayBuffer> {
  const operands = parameters.flatMap((type, index) => [
    Opcode.localGet,
    index,
    ...(FROM_BITS[type] ?? []),
  ]);
  const conversion = results.flatMap((type) => TO_BITS[type] ?? []);
  const name = encodeSized(encodePayload("memory"));
  const sections = new Sections(EMPTY_MODULE);
  sections.appendItems(SectionId.type, [
    encodeType({ parameters: parameters.map(() => i64), results: results.map(() => i64) }),
  ]);
  sections.appendItems(SectionId.import, [[...name, ...name, ExternalKind.memory, 0, 0]]);
  sections.appendItems(SectionId.function, [[0]]);
  sections.appendItems(SectionId.export, [encodeExport("run", ExternalKind.function, 0)]);
  sections.appendItems(SectionId.code, [
    encodeSized([0, ...operands, ...instruction, ...conversion, Opcode.end]),
  ]);
  return sections.encodeModule();
}

/** Returns a function that runs `instruction` on `memory`. Its `length` is the number of operands. */
export function createPrimitive(instruction: number[], memory: WebAssembly.Memory): Primitive {
  let module = compiledModules.get(instruction.join());
  if (!module) {
    const type = CANDIDATE_TYPES.find((type) =>
      WebAssembly.validate(encodeModule(instruction, type)),
    );
    ensure(type, `instruction ${instruction.join()} has no known type`);
    module = new WebAssembly.Module(encodeModule(instruction, type));
    compiledModules.set(instruction.join(), module);
  }
  return new WebAssembly.Instance(module, { memory: { memory } }).exports.run as Primitive;
}
