/** Checks the types of an interface description, and builds their converters. */

import { describeError, ensure, InvalidInputError } from "../errors.js";
import { decodeHex, encodeHex, encodePayload, getTypeTag } from "../protocol/bytes.js";
import { Writer } from "../protocol/codec.js";
import {
  type Converter,
  defineFixedBytes,
  ensureMatch,
  readFlag,
  readLength,
  SCALARS,
  UNIT,
  writeVarint,
} from "./scalars.js";

const MAX_DEPTH = 32;
const MAX_NAME_BYTES = 64;

/** An invalid description or value, with its path, such as `message.Bid.amount`. */
export class InterfaceError extends InvalidInputError {
  override name = "InterfaceError";

  constructor(
    readonly path: string,
    readonly reason: string,
  ) {
    super(`${path}: ${reason}`);
  }
}

/** Runs `convert`, and adds `name` to the start of the path of its error. */
export function runWithin<T>(name: string | number, convert: () => T): T {
  try {
    return convert();
  } catch (error) {
    if (error instanceof InterfaceError)
      throw new InterfaceError(`${name}.${error.path}`, error.reason);
    throw new InterfaceError(String(name), describeError(error));
  }
}

/** Returns the members of a JSON object, or undefined for any other value. */
export function listMembers(value: unknown): [string, unknown][] | undefined {
  // A `Map` or a `Promise` has no members, and would pass for a struct of absent options.
  return getTypeTag(value) === "Object" ? Object.entries(value as object) : undefined;
}

/** Returns the name and content of `"Name"` or `{ Name: content }`. */
export function splitVariant(value: unknown): [string, unknown] | undefined {
  if (typeof value === "string") return [value, null];
  const members = listMembers(value);
  return members?.length === 1 ? members[0] : undefined;
}

type Members = Map<string, Converter>;

/** `members` is an array of pairs of a name and a type. */
export function buildMembers(members: unknown, depth: number): Members {
  ensureMatch(Array.isArray(members), members, "an array of members");
  const converters: Members = new Map();
  for (const member of members as unknown[]) {
    const [name, type] = Array.isArray(member) && member.length === 2 ? (member as unknown[]) : [];
    ensureMatch(typeof name === "string", member, "a name and a type");
    ensure(
      encodePayload(name).length <= MAX_NAME_BYTES,
      `a name has more than ${MAX_NAME_BYTES} bytes`,
    );
    ensure(!converters.has(name), `the name ${JSON.stringify(name)} is repeated`);
    converters.set(
      name,
      runWithin(name, () => buildConverter(type, depth)),
    );
  }
  return converters;
}

function defineOption(inner: Converter): Converter {
  return {
    read: (reader) => (readFlag(reader) ? reader.readValue(inner) : null),
    write(writer, value) {
      const isPresent = value !== null && value !== undefined;
      writer.writeBytes([Number(isPresent)]);
      if (isPresent) inner.write(writer, value);
    },
  };
}

function defineList(item: Converter): Converter {
  return {
    read(reader) {
      const values = [];
      for (let count = readLength(reader); count > 0; count--)
        values.push(runWithin(values.length, () => reader.readValue(item)));
      return values;
    },
    write(writer, value) {
      ensureMatch(Array.isArray(value), value, "an array");
      writeVarint(writer, value.length);
      for (const [index, element] of value.entries())
        runWithin(index, () => item.write(writer, element));
    },
  };
}

/** Sets and maps write their items to it in the order of their bytes, so that equal values have equal encodings. */
class SortingWriter extends Writer {}

/** Writes `value`, and returns the bytes that it has added in hexadecimal. */
function writeAndReadBack(converter: Converter, writer: Writer, value: unknown): string {
  const start = writer.length;
  converter.write(writer, value);
  return encodeHex(writer.getBytes().subarray(start));
}

/** A list of what `defineItem` builds around `key`. A guest would keep only one of two equal keys. */
function defineKeyedList(key: Converter, defineItem: (key: Converter) => Converter): Converter {
  return {
    read: defineList(defineItem(key)).read,
    write(writer, value) {
      const isSorted = writer instanceof SortingWriter;
      const indexes = new Map<string, number>();
      const writeKey: Converter["write"] = (output, element) => {
        const written = writeAndReadBack(key, output, element);
        const encoded = isSorted ? written : writeAndReadBack(key, new SortingWriter(), element);
        ensure(!indexes.has(encoded), () => `it repeats the key of item ${indexes.get(encoded)}`);
        indexes.set(encoded, indexes.size);
      };
      const item = defineItem({ ...key, write: writeKey });
      const items: string[] = [];
      const recordItem: Converter["write"] = (output, element) =>
        void items.push(writeAndReadBack(item, output, element));
      defineList(isSorted ? { ...item, write: recordItem } : item).write(writer, value);
      const sortedBytes = decodeHex(items.sort().join(""));
      writer.bytes.set(sortedBytes, writer.length - sortedBytes.length);
    },
  };
}

function defineTuple(items: Converter[]): Converter {
  return {
    read: (reader) => items.map((item, index) => runWithin(index, () => reader.readValue(item))),
    write(writer, value) {
      ensureMatch(
        Array.isArray(value) && value.length === items.length,
        value,
        `an array of ${items.length} items`,
      );
      items.forEach((item, index) => runWithin(index, () => item.write(writer, value[index])));
    },
  };
}

function defineStruct(fields: Members, optionNames: Set<string>): Converter {
  const names = [...fields.keys()].join(", ");
  return {
    read: (reader) =>
      Object.fromEntries(
        Array.from(fields, ([name, field]) => [
          name,
          runWithin(name, () => reader.readValue(field)),
        ]),
      ),
    write(writer, value) {
      const entries = listMembers(value);
      ensureMatch(entries, value, `an object with ${names}`);
      for (const [name] of entries)
        ensure(fields.has(name), () => `unknown field ${JSON.stringify(name)}, expected ${names}`);
      const members = new Map(entries);
      for (const [name, field] of fields) {
        runWithin(name, () => {
          ensure(members.has(name) || optionNames.has(name), "the field is missing");
          field.write(writer, members.get(name));
        });
      }
    },
  };
}

function defineEnum(members: Members): Converter {
  const variants = [...members];
  const expected = `one of ${[...members.keys()].join(", ")}`;
  return {
    read(reader) {
      const index = readLength(reader);
      const variant = variants[index];
      ensure(variant, () => `variant index ${index} is unknown`);
      const [name, content] = variant;
      return content === UNIT ? name : { [name]: runWithin(name, () => reader.readValue(content)) };
    },
    write(writer, value) {
      const [name, content] = splitVariant(value) ?? [];
      const index = variants.findIndex(([candidate]) => candidate === name);
      const variant = variants[index];
      ensureMatch(variant, value, expected);
      writeVarint(writer, index);
      runWithin(variant[0], () => variant[1].write(writer, content));
    },
  };
}

function isOption(type: unknown): boolean {
  return splitVariant(type)?.[0] === "option";
}

export function buildConverter(type: unknown, depth = 1): Converter {
  ensure(depth <= MAX_DEPTH, `types are nested more than ${MAX_DEPTH} deep`);
  const [kind = "", content] = splitVariant(type) ?? [];
  const scalar = content === null && SCALARS.get(kind);
  if (scalar) return scalar;
  switch (kind) {
    case "fixed_bytes":
      ensureMatch(typeof content === "number" && content >>> 0 === content, content, "a length");
      return defineFixedBytes(content);
    case "option": {
      const inner = buildConverter(content, depth + 1);
      ensure(
        inner !== UNIT && !isOption(content),
        "null would be ambiguous in an option of an option or unit",
      );
      return defineOption(inner);
    }
    case "list":
      return defineList(buildConverter(content, depth + 1));
    case "set":
      return defineKeyedList(buildConverter(content, depth + 1), (key) => key);
    case "map": {
      ensureMatch(Array.isArray(content) && content.length === 2, content, "an array of two types");
      const value = buildConverter(content[1], depth + 2);
      return defineKeyedList(buildConverter(content[0], depth + 2), (key) =>
        defineTuple([key, value]),
      );
    }
    case "tuple":
      ensureMatch(Array.isArray(content), content, "an array of types");
      return defineTuple(content.map((item) => buildConverter(item, depth + 1)));
    case "struct": {
      const fields = buildMembers(content, depth + 1);
      const options = (content as [string, unknown][]).filter(([, field]) => isOption(field));
      return defineStruct(fields, new Set(options.map(([name]) => name)));
    }
    default:
      ensureMatch(kind === "enum", type, "a type");
      return defineEnum(buildMembers(content, depth + 1));
  }
}
