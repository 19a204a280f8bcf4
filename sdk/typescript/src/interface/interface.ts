/** Interface descriptions, with which a client converts between JSON and binary payloads. */

import { ensure, ensureAtMost } from "../errors.js";
import { decodeText } from "../protocol/bytes.js";
import { Reader, Writer } from "../protocol/codec.js";
import { readSized } from "../vm/binary.js";
import { type Converter, ensureMatch, type JsonValue, PayloadReader } from "./scalars.js";
import { parseDescriptionText } from "./syntax.js";
import { buildConverter, buildMembers, listMembers, runWithin, splitVariant } from "./types.js";

const SECTION_NAME = "veract:interface";
/** Version 2 adds the types `char`, `set` and `map`. */
const VERSIONS: unknown[] = [1, 2];
const MAX_SECTION_BYTES = 256 << 10;
const MODULE_HEADER_BYTES = 8;
const CUSTOM_SECTION_ID = 0;
const PAYLOAD_ROLES = ["init", "message", "output", "query"] as const;

/**
 * What a payload is for: `output` is that of a successful message, `answer` holds the payload of
 * the query that was answered, and `event` the tag.
 */
export type PayloadRole =
  (typeof PAYLOAD_ROLES)[number] | { answer: Uint8Array } | { event: string };

export class ModuleInterface {
  readonly #payloads = new Map<string, Converter>();
  readonly #answers: Map<string, Converter>;
  readonly #events: Map<string, Converter>;

  private constructor(readonly description: JsonValue) {
    const members = new Map(listMembers(description));
    const takeMember = (name: string) => {
      const value = members.get(name);
      members.delete(name);
      return value;
    };
    const takeTypes = (name: string) =>
      runWithin(name, () =>
        buildMembers(listMembers(members.has(name) ? takeMember(name) : {}), 1),
      );
    const version = takeMember("version");
    ensure(VERSIONS.includes(version), `version is ${JSON.stringify(version)}, expected 1 to 2`);
    const [queryKind, variants] = splitVariant(members.get("query")) ?? [];
    for (const role of PAYLOAD_ROLES) {
      const type = takeMember(role);
      if (type !== undefined && type !== null)
        this.#payloads.set(
          role,
          runWithin(role, () => buildConverter(type)),
        );
    }
    this.#answers = takeTypes("answers");
    this.#events = takeTypes("events");
    ensureMatch(members.size === 0, [...members.keys()], "no other keys");
    const variantNames = new Map(queryKind === "enum" ? (variants as [string, unknown][]) : []);
    for (const name of this.#answers.keys())
      ensure(variantNames.has(name), `${JSON.stringify(name)} is not a variant of query`);
  }

  /** Checks a parsed description. Throws an `InterfaceError` that names the cause. */
  static fromDescription(description: JsonValue): ModuleInterface {
    return runWithin(SECTION_NAME, () => new ModuleInterface(description));
  }

  /** Returns the description in `module`, or undefined if it has none. */
  static fromModule(module: Uint8Array): ModuleInterface | undefined {
    const description = runWithin(SECTION_NAME, () => {
      const [section, ...others] = findSections(module, SECTION_NAME);
      ensure(others.length === 0, "the module has two such sections");
      ensureAtMost("size in bytes", section?.length ?? 0, MAX_SECTION_BYTES);
      return section && parseDescriptionText(decodeText(section) ?? "");
    });
    return description === undefined ? undefined : ModuleInterface.fromDescription(description);
  }

  /** Returns the payload for `value`. An integer may also be a `bigint`, and bytes a `Uint8Array`. */
  encode(role: PayloadRole, value: unknown): Uint8Array {
    const writer = new Writer();
    this.#convert(role, (converter) => converter.write(writer, value));
    return writer.getBytes();
  }

  /** Returns the value of `payload`. Integers above 32 bits are decimal strings, and bytes hexadecimal. */
  decode(role: PayloadRole, payload: Uint8Array): JsonValue {
    return this.#convert(role, (converter) => {
      const reader = new PayloadReader(payload);
      const value = reader.readValue(converter);
      ensure(reader.remainingLength === 0, `${reader.remainingLength} bytes follow the value`);
      return value;
    });
  }

  #convert<T>(role: PayloadRole, convert: (converter: Converter) => T): T {
    const [name, converter] = this.#findConverter(role);
    return runWithin(name, () => {
      ensure(converter, "the interface has no type for it");
      return convert(converter);
    });
  }

  #findConverter(role: PayloadRole): [name: string, Converter | undefined] {
    if (typeof role === "string") return [role, this.#payloads.get(role)];
    if ("event" in role) return ["event", this.#events.get(role.event)];
    const variant = splitVariant(this.decode("query", role.answer));
    return ["answer", variant && this.#answers.get(variant[0])];
  }
}

/** Returns the contents of each custom section `name`. */
export function findSections(module: Uint8Array, name: string): Uint8Array[] {
  const reader = new Reader(module);
  const sections = [];
  reader.skipBytes(MODULE_HEADER_BYTES);
  while (reader.remainingLength > 0) {
    const id = reader.readByte();
    const section = new Reader(readSized(reader));
    if (id === CUSTOM_SECTION_ID && decodeText(readSized(section)) === name)
      sections.push(section.readBytes(section.remainingLength));
  }
  return sections;
}
