/** Strict Borsh codecs, from which the TypeScript types of the formats are inferred. */

import { ensure, ensureAtMost, ensureEqual } from "../errors.js";
import { decodeHexInto, decodeText, encodeHex, encodePayload, type Hex } from "./bytes.js";

/**
 * A list item of two bytes can become an object of a hundred. So an input may hold this many such
 * objects, and one more for every `MIN_BYTES_PER_OBJECT`. No valid value is denser: the
 * smallest item that lists repeat without a bound is an event of 9 bytes.
 */
const BASE_OBJECT_COUNT = 1 << 17;
const MIN_BYTES_PER_OBJECT = 9;

/** A cursor that refuses to read past the end of its bytes. */
export class Reader {
  offset = 0;
  /** The objects that lists have read so far. */
  objectCount = 0;
  readonly view: DataView;

  constructor(readonly bytes: Uint8Array) {
    this.view = new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
  }

  get remainingLength(): number {
    return this.bytes.length - this.offset;
  }

  /** Consumes `length` bytes and returns their offset. */
  skipBytes(length: number): number {
    ensure(length <= this.remainingLength, "the input is truncated");
    this.offset += length;
    return this.offset - length;
  }

  readByte(): number {
    return this.view.getUint8(this.skipBytes(1));
  }

  readBytes(length: number): Uint8Array {
    return this.bytes.subarray(this.skipBytes(length), this.offset);
  }
}

/** A growable buffer. */
export class Writer {
  length = 0;
  bytes = new Uint8Array(256);
  view = new DataView(this.bytes.buffer);

  /** Appends `length` bytes and returns their offset. It may replace `bytes` and `view`. */
  reserveBytes(length: number): number {
    this.length += length;
    if (this.length > this.bytes.length) {
      const bytes = new Uint8Array(this.length * 2);
      bytes.set(this.bytes);
      this.bytes = bytes;
      this.view = new DataView(bytes.buffer);
    }
    return this.length - length;
  }

  writeBytes(bytes: ArrayLike<number>): void {
    const offset = this.reserveBytes(bytes.length);
    this.bytes.set(bytes, offset);
  }

  getBytes(): Uint8Array<ArrayBuffer> {
    return this.bytes.subarray(0, this.length);
  }
}

export interface Codec<T> {
  read(reader: Reader): T;
  write(writer: Writer, value: T): void;
}

export type Decoded<C> = C extends Codec<infer T> ? T : never;

export function encode<T>(codec: Codec<T>, value: T): Uint8Array {
  const writer = new Writer();
  codec.write(writer, value);
  return writer.getBytes();
}

/** Decodes all of `bytes`. Byte fields of the result are views of `bytes`. */
export function decode<T>(codec: Codec<T>, bytes: Uint8Array): T {
  const reader = new Reader(bytes);
  const value = codec.read(reader);
  ensureEqual("trailing byte count", reader.remainingLength, 0);
  return value;
}

function defineInteger(byteCount: 1 | 2 | 4, type: "Uint8" | "Uint16" | "Uint32"): Codec<number> {
  const [getter, setter] = [`get${type}`, `set${type}`] as const;
  return {
    read: (reader) => reader.view[getter](reader.skipBytes(byteCount), true),
    write(writer, value) {
      const offset = writer.reserveBytes(byteCount);
      writer.view[setter](offset, value, true);
      ensure(writer.view[getter](offset, true) === value, () => `${value} is not a ${type}`);
    },
  };
}

export const u8 = defineInteger(1, "Uint8");
export const u16 = defineInteger(2, "Uint16");
export const u32 = defineInteger(4, "Uint32");

export const u64: Codec<bigint> = {
  read: (reader) => reader.view.getBigUint64(reader.skipBytes(8), true),
  write(writer, value) {
    ensure(BigInt.asUintN(64, value) === value, () => `${value} is not a Uint64`);
    const offset = writer.reserveBytes(8);
    writer.view.setBigUint64(offset, value, true);
  },
};

export const unit: Codec<null> = { read: () => null, write: () => undefined };

export const bytes: Codec<Uint8Array> = {
  read: (reader) => reader.readBytes(u32.read(reader)),
  write(writer, value) {
    u32.write(writer, value.length);
    writer.writeBytes(value);
  },
};

export const text: Codec<string> = {
  read(reader) {
    const value = decodeText(bytes.read(reader));
    ensure(value !== undefined, "a string is not UTF-8");
    return value;
  },
  write: (writer, value) => bytes.write(writer, encodePayload(value)),
};

/** An array of `byteCount` bytes, which is hexadecimal in memory. */
export function defineHex(byteCount: number): Codec<Hex> {
  return {
    read: (reader) => encodeHex(reader.readBytes(byteCount)),
    write(writer, value) {
      ensureEqual("hexadecimal digit count", value.length, byteCount * 2);
      const offset = writer.reserveBytes(byteCount);
      decodeHexInto(value, writer.bytes, offset);
    },
  };
}

/** One of `values`, encoded as its index. */
export function defineEnum<const T>(values: readonly T[]): Codec<T> {
  return {
    read(reader) {
      const tag = reader.readByte();
      const value = values[tag];
      ensure(value !== undefined, () => `unknown tag ${tag} at offset ${reader.offset - 1}`);
      return value;
    },
    write: (writer, value) => u8.write(writer, values.indexOf(value)),
  };
}

export const bool: Codec<boolean> = defineEnum([false, true]);

export function defineOption<T>(codec: Codec<T>): Codec<T | null> {
  return {
    read: (reader) => (bool.read(reader) ? codec.read(reader) : null),
    write(writer, value) {
      bool.write(writer, value !== null);
      if (value !== null) codec.write(writer, value);
    },
  };
}

/** A list of at most `maxCount` items. */
export function defineList<T>(codec: Codec<T>, maxCount = Infinity): Codec<T[]> {
  return {
    read(reader) {
      const count = u32.read(reader);
      ensureAtMost("list length", count, maxCount);
      const maxObjectCount =
        BASE_OBJECT_COUNT + Math.floor(reader.bytes.length / MIN_BYTES_PER_OBJECT);
      const items: T[] = count > 0 ? [codec.read(reader)] : [];
      if (typeof items[0] === "object") reader.objectCount += count;
      ensureAtMost("count of list items", reader.objectCount, maxObjectCount);
      while (items.length < count) items.push(codec.read(reader));
      return items;
    },
    write(writer, items) {
      u32.write(writer, items.length);
      for (const item of items) codec.write(writer, item);
    },
  };
}

/** The `fields` in order. */
export function defineStruct<T extends object>(fields: {
  [Name in keyof T]: Codec<T[Name]>;
}): Codec<T> {
  const members = (Object.keys(fields) as (keyof T)[]).map((name) => ({
    name,
    codec: fields[name],
  }));
  return {
    read(reader) {
      const value = {} as T;
      for (const { name, codec } of members) value[name] = codec.read(reader);
      return value;
    },
    write(writer, value) {
      for (const { name, codec } of members) codec.write(writer, value[name]);
    },
  };
}

type Union<T> = { [Kind in keyof T]: { kind: Kind } & T[Kind] }[keyof T];

/** One of the structs in `variants`, which are tagged in order. `kind` names the variant. */
export function defineUnion<T extends Record<string, object>>(variants: {
  [Kind in keyof T]: Codec<T[Kind]>;
}): Codec<Union<T>> {
  const kinds = defineEnum<keyof T>(Object.keys(variants));
  return {
    read(reader) {
      const kind = kinds.read(reader);
      return Object.assign(variants[kind].read(reader), { kind });
    },
    write(writer, value) {
      kinds.write(writer, value.kind);
      variants[value.kind].write(writer, value);
    },
  };
}
