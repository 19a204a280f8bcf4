/**
 * Parses the text of a description. An upgrade's result depends on whether a description is valid,
 * so this refuses exactly what the nodes refuse and `JSON.parse` would hide.
 */

import { ensure } from "../errors.js";
import { encodePayload } from "../protocol/bytes.js";
import { type JsonValue, SCALARS } from "./scalars.js";
import { listMembers, splitVariant } from "./types.js";

/** Of nested arrays and objects. */
const MAX_JSON_DEPTH = 127;
/** A string with the colon that makes it a key, or a number. */
const TOKEN_PATTERN = /"(?:[^"\\]|\\.)*"(\s*:)?|[-\d][-+.\de]*/gi;
const TYPE_MAP_NAMES = ["answers", "events"];

/** Whether `type` has the form of a type. It need not respect the limits. */
function hasTypeSyntax(type: unknown): boolean {
  const [kind = "", content] = splitVariant(type) ?? [];
  if (SCALARS.has(kind)) return content === null;
  if (kind === "fixed_bytes") return typeof content === "number" && content < 2 ** 32;
  if (["option", "list", "set"].includes(kind)) return hasTypeSyntax(content);
  if (!Array.isArray(content)) return false;
  if (kind === "tuple" || (kind === "map" && content.length === 2))
    return content.every(hasTypeSyntax);
  const isMember = (member: unknown): boolean =>
    Array.isArray(member) &&
    member.length === 2 &&
    typeof member[0] === "string" &&
    hasTypeSyntax(member[1]);
  return ["struct", "enum"].includes(kind) && content.every(isMember);
}

/** Removes the prefix of each key. Only a map of types may repeat a key, whose last type counts. */
function restoreKeys(value: unknown, depth: number, isTypeMap: boolean): unknown {
  // It refuses half of a surrogate pair.
  if (typeof value === "string") encodePayload(value);
  if (typeof value !== "object" || value === null) return value;
  ensure(depth <= MAX_JSON_DEPTH, `values are nested more than ${MAX_JSON_DEPTH} deep`);
  if (Array.isArray(value)) return value.map((item) => restoreKeys(item, depth + 1, false));
  const members = new Map<string, unknown>();
  for (const [key, member] of listMembers(value) ?? []) {
    const name = key.slice(key.indexOf(" ") + 1);
    ensure(
      !members.has(name) || (isTypeMap && hasTypeSyntax(members.get(name))),
      () => `the key ${JSON.stringify(name)} is repeated`,
    );
    members.set(name, restoreKeys(member, depth + 1, depth === 1 && TYPE_MAP_NAMES.includes(name)));
  }
  return Object.fromEntries(members);
}

export function parseDescriptionText(text: string): JsonValue {
  // The pattern takes linear time only on valid JSON.
  JSON.parse(text);
  const prefixKey = (token: string, colon: string | undefined, offset: number): string => {
    ensure(
      token.startsWith('"') || /^\d+$/.test(token),
      () => `${token} is not an unsigned integer`,
    );
    return colon ? `"${offset} ${token.slice(1)}` : token;
  };
  return restoreKeys(JSON.parse(text.replace(TOKEN_PATTERN, prefixKey)), 1, false) as JsonValue;
}
