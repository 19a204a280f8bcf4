// Adds the globals of a process, and removes those that are not deterministic or only look random.

import { host } from "./host.js";
import { TextDecoder, TextEncoder } from "./text.js";

const MAX_LOG_DEPTH = 4;

function formatValue(value, depth = 0) {
  if (typeof value === "string") return depth === 0 ? value : JSON.stringify(value);
  if (typeof value === "bigint") return `${value}n`;
  if (typeof value === "function") return `[function ${value.name}]`;
  if (value instanceof Uint8Array) return `0x${value.toHex()}`;
  if (value instanceof Date) return String(value.toJSON());
  if (
    typeof value !== "object" ||
    value === null ||
    value instanceof Error ||
    value instanceof RegExp
  )
    return String(value);
  if (depth === MAX_LOG_DEPTH) return "...";
  const format = (item) => formatValue(item, depth + 1);
  if (value instanceof Map)
    return `Map { ${[...value].map((entry) => entry.map(format).join(" => ")).join(", ")} }`;
  if (Symbol.iterator in value && !("next" in value))
    return `[${[...value].map(format).join(", ")}]`;
  return `{ ${Object.entries(value)
    .map(([key, item]) => `${key}: ${format(item)}`)
    .join(", ")} }`;
}

const log = (...values) => host.writeLog(values.map((value) => formatValue(value)).join(" "));
const console = { log, debug: log, info: log, warn: log, error: log };

for (const [name, value] of Object.entries({ console, TextDecoder, TextEncoder })) {
  Object.defineProperty(globalThis, name, { value, writable: true, configurable: true });
}

Math.random = function random() {
  throw new Error(
    "a process has no randomness, because anyone can replay it: derive ids from context.process and context.slot",
  );
};
delete globalThis.SharedArrayBuffer;
