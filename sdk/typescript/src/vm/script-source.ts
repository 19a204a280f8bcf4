/** Recognizes the JavaScript engine of release e4fe83b4, whose export can omit state. */

import { findSections } from "../interface/interface.js";

const SECTION_NAME = "veract:source";
/** The first bytes of an export of fields, which later versions extend. */
export const SCRIPT_EXPORT_MARK = new TextEncoder().encode("veract-javascript\x01");

/** Returns the first source section of `module`, with one character for each byte. */
export function findScriptSource(module: Uint8Array): string | undefined {
  const [section] = findSections(module, SECTION_NAME);
  return section && new TextDecoder("latin1").decode(section);
}

/** Results depend on this, so it parses no JSON. */
export const hasFirstScriptEngine = (module: Uint8Array): boolean =>
  findScriptSource(module)?.startsWith('{"version":1,') ?? false;
