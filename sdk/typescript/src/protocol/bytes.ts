/** Conversions between bytes and text. */

import { ensure, InvalidInputError, VerificationError } from "../errors.js";

/** Lowercase hexadecimal: the form of every id, hash, key and signature in this package. */
export type Hex = string;
/** Bytes, or text that is encoded as UTF-8. */
export type Payload = Uint8Array | string;

export const EMPTY_BYTES: Uint8Array = new Uint8Array();

const encoder = new TextEncoder();
const decoder = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });
const HEX_DIGITS = "0123456789abcdef";
const DIGIT_VALUES = Int8Array.from({ length: 128 }, (_, code) =>
  HEX_DIGITS.indexOf(String.fromCharCode(code)),
);
/** Stays below every engine's limit on the argument count of a call. */
const BASE64_CHUNK_BYTES = 8192;

export function encodeHex(bytes: Uint8Array): Hex {
  const digits = new Uint8Array(bytes.length * 2);
  let offset = 0;
  for (const byte of bytes) {
    digits[offset++] = HEX_DIGITS.charCodeAt(byte >> 4);
    digits[offset++] = HEX_DIGITS.charCodeAt(byte & 15);
  }
  return decoder.decode(digits);
}

/** Decodes `text` into `target` from `offset` on. */
export function decodeHexInto(text: Hex, target: Uint8Array, offset: number): void {
  for (let index = 0; index < text.length; index += 2) {
    const high = DIGIT_VALUES[text.charCodeAt(index)] ?? -1;
    const low = DIGIT_VALUES[text.charCodeAt(index + 1)] ?? -1;
    ensure((high | low) >= 0, "expected pairs of lowercase hexadecimal digits");
    target[offset + (index >> 1)] = (high << 4) | low;
  }
}

export function decodeHex(text: Hex): Uint8Array {
  const bytes = new Uint8Array(text.length >> 1);
  decodeHexInto(text, bytes, 0);
  return bytes;
}

/** Returns whether `text` is `byteCount` bytes in lowercase hexadecimal. */
export function isHex(text: string, byteCount: number): boolean {
  return text.length === byteCount * 2 && /^[0-9a-f]*$/.test(text);
}

export function encodeBase64(bytes: Uint8Array): string {
  let binary = "";
  for (let offset = 0; offset < bytes.length; offset += BASE64_CHUNK_BYTES) {
    binary += String.fromCharCode(...bytes.subarray(offset, offset + BASE64_CHUNK_BYTES));
  }
  return btoa(binary);
}

export function decodeBase64(text: string): Uint8Array {
  let binary: string;
  try {
    binary = atob(text);
  } catch (cause) {
    throw new VerificationError("invalid base64", { cause });
  }
  const bytes = new Uint8Array(binary.length);
  for (let index = 0; index < bytes.length; index++) bytes[index] = binary.charCodeAt(index);
  return bytes;
}

/** Whether `value` is a string without a lone surrogate, which UTF-8 cannot encode. */
export function isUnicodeText(value: unknown): value is string {
  return typeof value === "string" && !/\p{Surrogate}/u.test(value);
}

/** Returns bytes that the caller cannot change afterwards. Refuses whatever it could encode only by changing it. */
export function encodePayload(payload: Payload): Uint8Array {
  if (isUnicodeText(payload)) return encoder.encode(payload);
  // `instanceof` would refuse an array of another realm.
  if (getTypeTag(payload) === "Uint8Array") return new Uint8Array(payload);
  throw new InvalidInputError(
    typeof payload === "string"
      ? "the payload has a lone surrogate, which UTF-8 cannot encode"
      : `the payload is of type ${getTypeTag(payload)}, expected a string or a Uint8Array`,
  );
}

/** Returns the built-in class of `value`, such as `Object`, `Map` or `Uint8Array`. */
export function getTypeTag(value: unknown): string {
  return Object.prototype.toString.call(value).slice("[object ".length, -1);
}

/** Returns `bytes` as text, or undefined if they are not UTF-8. */
export function decodeText(bytes: Uint8Array): string | undefined {
  try {
    return decoder.decode(bytes);
  } catch {
    return undefined;
  }
}

export function concatenateBytes(parts: readonly ArrayLike<number>[]): Uint8Array<ArrayBuffer> {
  const bytes = new Uint8Array(parts.reduce((length, part) => length + part.length, 0));
  let offset = 0;
  for (const part of parts) {
    bytes.set(part, offset);
    offset += part.length;
  }
  return bytes;
}

export function areBytesEqual(first: Uint8Array, second: Uint8Array): boolean {
  if (first.length !== second.length) return false;
  for (let index = 0; index < first.length; index++) {
    if (first[index] !== second[index]) return false;
  }
  return true;
}
