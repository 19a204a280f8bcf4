/**
 * Tells from a JavaScript module's source whether version 1 of its export could omit state.
 * Results depend on it, so it reads bytes. docs/spec/javascript.md specifies it.
 */

import { findSections } from "../interface/interface.js";

const SECTION_NAME = "veract:source";
/** The first bytes of an export of version 1 that `exportState` has not replaced. */
export const VERSION_1_EXPORT_MARK = new TextEncoder().encode("veract-javascript\x01");

const METADATA_CONSTRUCT = "import.meta";
const BUNDLE_CONSTRUCT = "class names that a bundler may exchange";
const BASE_CONSTRUCT = "a base class that is built in or computed";

const WORD_PATTERN = /^[\w$\u0080-\uffff]/;
/** White space and escapes precede the first group, which is a token. */
const TOKEN_PATTERN = / |\\.|([\w$\u0080-\uffff]+|.)/gs;

/** Returns the first source section of `module`, with one character for each byte. */
export function findScriptSource(module: Uint8Array): string | undefined {
  const [section] = findSections(module, SECTION_NAME);
  return section && new TextDecoder("latin1").decode(section);
}

function findSuffix(text: string, pattern: string): string {
  const index = text.indexOf(pattern);
  return index < 0 ? "" : text.slice(index + pattern.length);
}

const followsName = (token: string): boolean =>
  ["{", "<", "/", "extends", "implements"].includes(token);

/** Returns the constructs that could hide state, in the order of their first tokens. */
function listConstructs(text: string): string[] {
  const tokens: string[] = [];
  for (const [, token] of text.matchAll(TOKEN_PATTERN)) if (token) tokens.push(token);
  const [constructs, classNames, baseNames] = [
    new Set<string>(),
    new Set(["Object"]),
    new Set<string>(),
  ];
  let braceDepth = 0;
  /** It is defined between a class's keyword and its body. */
  let angleDepth: number | undefined;
  /** A comment can hide where a header ends, so each later `extends` may belong to a class. */
  let hasHeaderComment = false;
  for (const [index, token] of tokens.entries()) {
    const getToken = (offset: number): string => tokens[index + offset] ?? "";
    const isAt = (...expected: string[]): boolean =>
      expected.every((item, offset) => getToken(offset) === item);
    const [previous, next] = [getToken(-1), getToken(1)];
    if (token === "Proxy") constructs.add("a proxy");
    else if (token === "yield") constructs.add("a generator");
    else if (isAt("Symbol", "(")) constructs.add("a symbol");
    else if (isAt("import", ".", "meta")) constructs.add(METADATA_CONSTRUCT);
    else if (
      ["__proto__", "setPrototypeOf", "getPrototypeOf"].includes(token) ||
      (previous === "." && ["prototype", "construct"].includes(token)) ||
      (isAt("Object", ".", "create") && !isAt("Object", ".", "create", "(", "null"))
    )
      constructs.add("a use of prototypes");
    else if (token === "{") {
      braceDepth++;
      if (angleDepth !== undefined && angleDepth <= 0) angleDepth = undefined;
    } else if (token === "}") braceDepth--;
    else if (token === "<" && angleDepth !== undefined) angleDepth++;
    else if (token === ">" && previous !== "=" && angleDepth !== undefined) angleDepth--;
    else if (token === "/") hasHeaderComment ||= angleDepth !== undefined;
    else if (token === "extends" && (angleDepth === 0 || hasHeaderComment)) {
      if (["{", "<", "implements"].includes(getToken(2))) baseNames.add(next);
      else constructs.add(BASE_CONSTRUCT);
    } else if (
      token === "class" &&
      (followsName(next) || (WORD_PATTERN.test(next) && followsName(getToken(2))))
    ) {
      angleDepth = 0;
      if (braceDepth !== 0 || [">", "(", ",", "new"].includes(previous))
        constructs.add("a class that is not declared at the top level");
      if (getToken(-3) === "var" && previous === "=") constructs.add(BUNDLE_CONSTRUCT);
      classNames.add(previous === "=" ? getToken(-2) : next);
    }
  }
  if ([...baseNames].some((name) => !classNames.has(name) && !name.endsWith("Error")))
    constructs.add(BASE_CONSTRUCT);
  return [...constructs];
}

const isVersion1 = (section: string): boolean => section.startsWith('{"version":1,');

/** Returns the construct for which the module with the section `next` must not take the export of `current`. */
export function findRefusedConstruct(current: string, next: string): string | undefined {
  if (!isVersion1(current) || next.includes('"accepts_state_loss":true')) return undefined;
  const isSameProgram = findSuffix(current, '"entry":') === findSuffix(next, '"entry":');
  return listConstructs(findSuffix(current, '"files":{')).find((construct) => {
    if (construct === METADATA_CONSTRUCT) return true;
    if (construct === BUNDLE_CONSTRUCT) return isVersion1(next) && !isSameProgram;
    // A later engine checks its own program exactly.
    return isVersion1(next) || !isSameProgram;
  });
}

/** Returns the error for an upgrade whose export of version 1 could be incomplete. */
export function describeStateLoss(current: string, next: string): string | undefined {
  const construct = findRefusedConstruct(current, next);
  return (
    construct &&
    `the current module's engine could lose state, because its source has ${construct}; ` +
      "first upgrade it to its own source, built with the current release, or pass that state in " +
      "the upgrade's payload and give the new class the field `static acceptsStateLoss = true`"
  );
}
