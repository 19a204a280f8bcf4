/**
 * Refuses an upgrade that a JavaScript module of release e4fe83b4 could let succeed with less than its
 * state. The Rust client evaluates that module's source. Without an engine, this one refuses each
 * construct that could hide state from the old exporter.
 */

import { InvalidInputError } from "../errors.js";
import { findSections } from "../interface/interface.js";
import type { Hex } from "../protocol/bytes.js";
import { isImmutable } from "../protocol/message.js";
import type { Client } from "./client.js";

const SOURCE_SECTION_NAME = "veract:source";
/** Only the Rust SDKs that misread the replies to JavaScript's awaited requests have this text. */
const EARLIER_RUST_SDK_TEXT = "the reply's attachment is not from this SDK";

const RISKY_CONSTRUCTS: Record<string, RegExp> = {
  "a proxy": /\bProxy\b/,
  "a base class that an expression computes": /\bextends\s*(?:class\b|[\w$.]*(?:<[^{(]*>)?\s*\()/,
  "a class that is not declared at the top level":
    /(?<!^(?:export )?(?:default )?(?:abstract |(?:const|let|var) [\w$]+ = )?)\bclass\b\s*[\w$]*\s*(?:[{<]|extends\b|implements\b)/m,
  "a prototype of its own":
    /\bObject\.create\((?!null\b)|setPrototypeOf|__proto__|\.prototype\b[\w$.]*\s*=[^=]|\bReflect\.construct\b/,
  "a generator": /\bfunction\s*\*/,
  "a symbol": /\bSymbol\(/,
  "import.meta": /\bimport\.meta\b/,
};

interface SourceSection {
  version: number;
  accepts_state_loss?: boolean;
  files: Record<string, string>;
}

function parseSourceSection(module: Uint8Array): SourceSection | undefined {
  try {
    const [bytes] = findSections(module, SOURCE_SECTION_NAME);
    const section = JSON.parse(new TextDecoder().decode(bytes)) as Partial<SourceSection>;
    return section.files ? (section as SourceSection) : undefined;
  } catch {
    // The module was not built from JavaScript.
    return undefined;
  }
}

const hasEarlierRustSdk = (module: Uint8Array): boolean =>
  new TextDecoder("latin1").decode(module).includes(EARLIER_RUST_SDK_TEXT);

function findRiskyConstruct(text: string): string | undefined {
  const listMatches = (pattern: RegExp) => [...text.matchAll(pattern)].map((match) => match[1]);
  const plainClasses = new Set([
    ...["Object", "Error"],
    ...listMatches(/\bclass\s+([\w$]+)/g),
    ...listMatches(/([\w$]+)\s*=\s*class\b/g),
  ]);
  const bases = listMatches(/\bclass\b[^{]*?\bextends\s+([\w$.]+)(?=\s*(?:[{<]|implements\b))/g);
  const construct = Object.entries(RISKY_CONSTRUCTS).find(([, pattern]) => pattern.test(text));
  const hasOtherBase = bases.some((base) => !plainClasses.has(base));
  return construct?.[0] ?? (hasOtherBase ? "a built-in base class, or an alias of one" : undefined);
}

/** Returns why an upgrade from the module `current` to `next` could lose state, if it could. */
export function findStateLoss(current: Uint8Array, next: Uint8Array): string | undefined {
  const [before, after] = [parseSourceSection(current), parseSourceSection(next)];
  if (!before) return undefined;
  const text = Object.values(before.files).join("\n");
  if (!after)
    return hasEarlierRustSdk(next) && /request|awaitReply/.test(text)
      ? "the new module's Rust SDK misreads the reply to a request that the current module awaited: " +
          "copy vendor/veract-guest from a new project, and build it again"
      : undefined;
  if (before.version > 1 || after.accepts_state_loss) return undefined;
  const construct = findRiskyConstruct(text);
  if (construct)
    return (
      `the current module's source has ${construct}, whose state its engine may not export: ` +
      "`veract upgrade` checks that exactly; or query that state in a pause, pass it in the upgrade's " +
      "payload, and give the new class the field `static acceptsStateLoss = true`"
    );
  const isBundle = /^var [\w$]+ ?= ?class\b/m.test(text);
  return after.version === 1 && isBundle && text !== Object.values(after.files).join("\n")
    ? "the new module's engine identifies classes only by their names, which a bundler may have " +
        "exchanged: build it again with this release"
    : undefined;
}

/** Refuses to replace the code of `process` by `module` if that could succeed and lose state. */
export async function checkStateTransfer(
  client: Client,
  process: Hex,
  module: Uint8Array | Hex,
): Promise<void> {
  if (isImmutable(process)) return;
  const next = typeof module === "string" ? await client.downloadModule(module) : module;
  if (!parseSourceSection(next) && !hasEarlierRustSdk(next)) return;
  const current = (await client.readCode(process)).module;
  const cause = current && findStateLoss(await client.downloadModule(current), next);
  if (cause) throw new InvalidInputError(`the upgrade could lose state, because ${cause}`);
}
