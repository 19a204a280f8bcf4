/** Validates the options of public calls. A JavaScript caller has no compiler that would do it. */

import { InvalidInputError } from "./errors.js";
import { getTypeTag, isUnicodeText } from "./protocol/bytes.js";

function hasTypeTag(...tags: string[]): (value: unknown) => boolean {
  return (value) => tags.includes(getTypeTag(value));
}

/** Each key completes the sentence "the option must be". */
const TYPE_CHECKS = {
  "a bigint": hasTypeTag("BigInt"),
  "a boolean": hasTypeTag("Boolean"),
  "a string": hasTypeTag("String"),
  "a finite number": Number.isFinite,
  "a number or a bigint": hasTypeTag("Number", "BigInt"),
  "a positive number": (value: unknown) => typeof value === "number" && value > 0,
  "a function": (value: unknown) => typeof value === "function",
  "an object": hasTypeTag("Object"),
  "an object or a Uint8Array": hasTypeTag("Object", "Uint8Array"),
  "an array": Array.isArray,
  "an array of strings without lone surrogates": (value: unknown) =>
    Array.isArray(value) && value.every(isUnicodeText),
  "a Uint8Array": hasTypeTag("Uint8Array"),
  "a string or a Uint8Array": hasTypeTag("String", "Uint8Array"),
  "a cursor or its text": hasTypeTag("String", "Object"),
  "an AbortSignal": hasTypeTag("AbortSignal"),
  '"segment" or "full"': (value: unknown) => value === "segment" || value === "full",
};

/** The type of every option in `Options`. The compiler refuses a schema that omits one. */
export type OptionSchema<Options> = Record<keyof Options, keyof typeof TYPE_CHECKS>;

/** Refuses `value`, the argument or option `name`, unless it has `type`. */
export function checkType(name: string, value: unknown, type: keyof typeof TYPE_CHECKS): void {
  if (!TYPE_CHECKS[type](value))
    throw new InvalidInputError(
      `${name} must be ${type}, got a value of type ${getTypeTag(value)}`,
    );
}

/** Returns the options that `schema` names, without those that are null or undefined. */
export function selectOptions<Options extends object>(
  options: NoInfer<Options>,
  schema: OptionSchema<Options>,
): Options {
  const entries = Object.keys(schema).map((name) => [name, options[name as keyof Options]]);
  return Object.fromEntries(entries.filter(([, value]) => (value ?? null) !== null)) as Options;
}

/** Like {@link selectOptions}, and refuses an unknown option or a value of another type. */
export function parseOptions<Options extends object>(
  options: Options | undefined,
  schema: OptionSchema<NoInfer<Options>>,
): Options {
  options ??= {} as Options;
  if (getTypeTag(options) !== "Object")
    throw new InvalidInputError(`options must be an object, got a ${getTypeTag(options)}`);
  for (const [name, value] of Object.entries(options)) {
    if (!Object.hasOwn(schema, name) && value !== undefined)
      throw new InvalidInputError(
        `unknown option ${name}; this call accepts ${Object.keys(schema).join(", ")}`,
      );
  }
  const selected = selectOptions(options, schema);
  for (const [name, value] of Object.entries(selected))
    checkType(name, value, schema[name as keyof Options]);
  return selected;
}
