/** What the explorer knows about a module, in order to show its payloads. */

import { type JsonValue, type Message, ModuleInterface, type PayloadRole } from "@veract/sdk";

export interface Code {
  /** The name of the example that the module is, or the empty string. */
  name: string;
  description?: ModuleInterface;
}

export const UNKNOWN_CODE: Code = { name: "" };

/** A module with an invalid description still runs, and its payloads are plain bytes. */
export function parseDescription(module: Uint8Array): ModuleInterface | undefined {
  try {
    return ModuleInterface.fromModule(module);
  } catch {
    return undefined;
  }
}

/** Returns undefined unless the module describes `bytes`. */
export function decodeValue(
  { description }: Code,
  role: PayloadRole,
  bytes: Uint8Array,
): JsonValue | undefined {
  try {
    return description?.decode(role, bytes);
  } catch {
    return undefined;
  }
}

/** Returns `code` if its description applies to the output of `message`. */
export function selectOutputCode(message: Message | undefined, code: Code): Code {
  const isOrdinary =
    message && message.kind !== "timer" && !message.body.spawn && !message.body.action;
  return isOrdinary ? code : UNKNOWN_CODE;
}
