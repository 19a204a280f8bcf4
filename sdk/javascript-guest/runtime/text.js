// Conversions between text and bytes.

import { host } from "./host.js";

export const encodeText = host.encodeText;

export const decodeText = (bytes) => host.decodeText(bytes, true);

function checkInteger(key, value, { source }) {
  if (typeof value !== "number" || Math.abs(value) <= Number.MAX_SAFE_INTEGER) return value;
  // JSON writes a large float as 1.5e+21. Such a number is right if the float has the same digits.
  const getDigits = (text) => text.replace(/e.*|\D/gi, "").replace(/^0+|0+$/g, "");
  if (/e/i.test(source) && getDigits(source) === getDigits(value.toExponential())) return value;
  throw new RangeError(`${source} is not a safe integer: send it as a string, for BigInt()`);
}

export function decodeJson(bytes) {
  const decoded = host.decodeText(bytes, true);
  const text = decoded[0] === "\ufeff" ? decoded.slice(1) : decoded;
  // A reviver is slow, and an integer that `JSON.parse` rounds has at least 16 digits.
  return JSON.parse(text, /[\d.]{16}/.test(text) ? checkInteger : undefined);
}

/** Returns `data`, which is optional, as bytes. */
export function toBytes(data, name, maxLength = Infinity) {
  const bytes = typeof data === "string" ? encodeText(data) : (data ?? new Uint8Array());
  if (!(bytes instanceof Uint8Array))
    throw new TypeError(`${name} must be a string or a Uint8Array`);
  if (bytes.length > maxLength)
    throw new RangeError(`${name} has ${bytes.length} bytes, above the limit of ${maxLength}`);
  return bytes;
}

export function decodeId(text, name, length) {
  if (typeof text !== "string" || text.length !== 2 * length) {
    throw new TypeError(`${name} must be ${2 * length} hexadecimal digits, found ${String(text)}`);
  }
  return Uint8Array.fromHex(text);
}

export function concatenateBytes(...parts) {
  const bytes = new Uint8Array(parts.reduce((length, part) => length + part.length, 0));
  parts.reduce((offset, part) => (bytes.set(part, offset), offset + part.length), 0);
  return bytes;
}

export class TextEncoder {
  get encoding() {
    return "utf-8";
  }

  encode(text = "") {
    return encodeText(String(text));
  }
}

export class TextDecoder {
  constructor(encoding = "utf-8", { fatal = false, ignoreBOM = false } = {}) {
    if (!/^utf-?8$/i.test(encoding))
      throw new RangeError(`encoding must be utf-8, found ${encoding}`);
    this.fatal = Boolean(fatal);
    this.ignoreBOM = Boolean(ignoreBOM);
  }

  get encoding() {
    return "utf-8";
  }

  decode(input = new Uint8Array(), options) {
    if (options?.stream) throw new TypeError("the option stream is not supported");
    let bytes = input;
    if (input instanceof ArrayBuffer) bytes = new Uint8Array(input);
    else if (ArrayBuffer.isView(input))
      bytes = new Uint8Array(input.buffer, input.byteOffset, input.byteLength);
    const text = host.decodeText(bytes, this.fatal);
    return !this.ignoreBOM && text[0] === "\ufeff" ? text.slice(1) : text;
  }
}
