/** Converters between JSON and postcard for the types that contain no others. */

import { ensure } from "../errors.js";
import {
  decodeHex,
  decodeText,
  encodeHex,
  encodePayload,
  isUnicodeText,
} from "../protocol/bytes.js";
import { Reader, type Writer } from "../protocol/codec.js";

export type JsonValue =
  null | boolean | number | string | JsonValue[] | { [name: string]: JsonValue };

/** Some types take no bytes, so a payload's size alone does not bound that of its JSON. */
const BASE_VALUE_COUNT = 1024;
const VALUE_COUNT_PER_BYTE = 8;
const MAX_VALUE_COUNT = 1 << 20;

export class PayloadReader extends Reader {
  #valueCount = 0;

  override skipBytes(length: number): number {
    ensure(length <= this.remainingLength, "the payload ends here");
    return super.skipBytes(length);
  }

  readValue(converter: Converter): JsonValue {
    const limit = Math.min(
      BASE_VALUE_COUNT + VALUE_COUNT_PER_BYTE * this.bytes.length,
      MAX_VALUE_COUNT,
    );
    ensure(++this.#valueCount <= limit, () => `the payload has more than ${limit} values`);
    return converter.read(this);
  }
}

export interface Converter {
  read: (reader: PayloadReader) => JsonValue;
  write: (writer: Writer, value: unknown) => void;
}

/** Throws an error that quotes `value` unless `condition` holds. */
export function ensureMatch(
  condition: unknown,
  value: unknown,
  expected: string,
): asserts condition {
  ensure(condition, () => {
    const replaceBigint = (_: string, item: unknown) =>
      typeof item === "bigint" ? String(item) : item;
    const text = (JSON.stringify(value, replaceBigint) as string | undefined) ?? "nothing";
    return `found ${text.slice(0, 80)}, expected ${expected}`;
  });
}

export function readVarint(reader: Reader, bitCount: number, name: string): bigint {
  let bits = 0n;
  for (let shift = 0; ; shift += 7) {
    const byte = reader.readByte();
    bits |= BigInt(byte & 0x7f) << BigInt(shift);
    const isInRange =
      BigInt.asUintN(bitCount, bits) === bits && (byte < 0x80 || shift + 7 < bitCount);
    ensure(isInRange, () => `the integer exceeds ${name}`);
    if (byte < 0x80) return bits;
  }
}

export function writeVarint(writer: Writer, value: bigint | number): void {
  let bits = BigInt(value);
  for (; bits >= 0x80n; bits >>= 7n) writer.writeBytes([Number(bits & 0x7fn) | 0x80]);
  writer.writeBytes([Number(bits)]);
}

export function readLength(reader: Reader): number {
  return Number(readVarint(reader, 32, "u32"));
}

export function readFlag(reader: Reader): boolean {
  const byte = reader.readByte();
  ensure(byte <= 1, () => `found the byte ${byte}, expected 0 or 1`);
  return byte === 1;
}

function writeSized(writer: Writer, bytes: Uint8Array): void {
  writeVarint(writer, bytes.length);
  writer.writeBytes(bytes);
}

function parseInteger(value: unknown): bigint | undefined {
  if (typeof value === "bigint") return value;
  if (typeof value === "number") return Number.isSafeInteger(value) ? BigInt(value) : undefined;
  return typeof value === "string" && /^-?0*\d{1,40}$/.test(value) ? BigInt(value) : undefined;
}

function parseBytes(value: unknown): Uint8Array | undefined {
  if (value instanceof Uint8Array) return value;
  const isHex = typeof value === "string" && value.length % 2 === 0 && /^[0-9a-f]*$/i.test(value);
  return isHex ? decodeHex(value.toLowerCase()) : undefined;
}

/** Integers above 32 bits are read as strings, because a number would round them. */
function defineInteger(name: string): Converter {
  const [isSigned, bitCount] = [name.startsWith("i"), Number(name.slice(1))];
  const wrap = (bits: bigint) =>
    isSigned ? BigInt.asIntN(bitCount, bits) : BigInt.asUintN(bitCount, bits);
  return {
    read(reader) {
      if (bitCount === 8) return Number(wrap(BigInt(reader.readByte())));
      const bits = readVarint(reader, bitCount, name);
      const integer = isSigned ? (bits >> 1n) ^ -(bits & 1n) : bits;
      return bitCount <= 32 ? Number(integer) : String(integer);
    },
    write(writer, value) {
      const integer = parseInteger(value);
      ensureMatch(
        integer !== undefined && wrap(integer) === integer,
        value,
        `an integer of type ${name}`,
      );
      if (bitCount === 8) writer.writeBytes([Number(integer & 0xffn)]);
      else
        writeVarint(writer, isSigned ? (integer << 1n) ^ (integer >> BigInt(bitCount)) : integer);
    },
  };
}

/** Whether the nearest f32 is exact, or rounds to the digits of `value`. Those of an integer all count. */
function isSinglePrecision(value: number): boolean {
  const single = Math.fround(value);
  if (Number.isInteger(value) && Math.abs(value) < 1e21) return single === value;
  const [mantissa = ""] = Math.abs(value).toExponential().split("e");
  return single === value || Number(single.toPrecision(mantissa.replace(".", "").length)) === value;
}

function defineFloat(bitCount: 32 | 64): Converter {
  const [getter, setter] = [`getFloat${bitCount}`, `setFloat${bitCount}`] as const;
  return {
    read(reader) {
      const number = reader.view[getter](reader.skipBytes(bitCount / 8), true);
      ensure(Number.isFinite(number), "the number is not finite");
      return number;
    },
    write(writer, value) {
      const isHeld =
        typeof value === "number" &&
        Number.isFinite(value) &&
        (bitCount === 64 || isSinglePrecision(value));
      ensureMatch(isHeld, value, `a number that an f${bitCount} can hold`);
      const offset = writer.reserveBytes(bitCount / 8);
      writer.view[setter](offset, value, true);
    },
  };
}

export function defineFixedBytes(length: number): Converter {
  return {
    read: (reader) => encodeHex(reader.readBytes(length)),
    write(writer, value) {
      const bytes = parseBytes(value);
      ensureMatch(bytes?.length === length, value, `${length} hexadecimal bytes`);
      writer.writeBytes(bytes);
    },
  };
}

export const UNIT: Converter = {
  read: () => null,
  write: (_, value) => ensureMatch(value === null, value, "null"),
};

const BOOL: Converter = {
  read: readFlag,
  write(writer, value) {
    ensureMatch(typeof value === "boolean", value, "true or false");
    writer.writeBytes([Number(value)]);
  },
};

const STRING: Converter = {
  read(reader) {
    const text = decodeText(reader.readBytes(readLength(reader)));
    ensure(text !== undefined, "the string is not UTF-8");
    return text;
  },
  write(writer, value) {
    ensureMatch(isUnicodeText(value), value, "a string of valid Unicode");
    writeSized(writer, encodePayload(value));
  },
};

function isCharacter(value: unknown): boolean {
  return isUnicodeText(value) && /^.$/su.test(value);
}

const CHAR: Converter = {
  read(reader) {
    const text = STRING.read(reader);
    ensure(isCharacter(text), "the string is not one character");
    return text;
  },
  write(writer, value) {
    ensureMatch(isCharacter(value), value, "one character");
    STRING.write(writer, value);
  },
};

const BYTES: Converter = {
  read: (reader) => encodeHex(reader.readBytes(readLength(reader))),
  write(writer, value) {
    const bytes = parseBytes(value);
    ensureMatch(bytes, value, "hexadecimal bytes");
    writeSized(writer, bytes);
  },
};

const INTEGER_NAMES = [8, 16, 32, 64, 128].flatMap((bitCount) => [`u${bitCount}`, `i${bitCount}`]);

export const SCALARS = new Map<string, Converter>([
  ...Object.entries({ unit: UNIT, bool: BOOL, char: CHAR, string: STRING, bytes: BYTES }),
  ...Object.entries({ f32: defineFloat(32), f64: defineFloat(64) }),
  ...INTEGER_NAMES.map((name) => [name, defineInteger(name)] as const),
]);
