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

/** Whether the source has version 1, and accepts no loss of state. Results depend on this, so it parses no JSON. */
export function refusesScriptFields(module: Uint8Array): boolean {
  const section = findScriptSource(module) ?? "";
  return section.startsWith('{"version":1,') && !section.includes("static acceptsStateLoss = true");
}
