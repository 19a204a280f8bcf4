/** Refuses an upgrade from JavaScript to a Rust module that would misread an awaited reply. */

import { InvalidInputError } from "../errors.js";
import type { Hex } from "../protocol/bytes.js";
import { isImmutable } from "../protocol/message.js";
import { findScriptSource } from "../vm/script-source.js";
import type { Client } from "./client.js";

/** Only the Rust SDKs that misread the replies to JavaScript's awaited requests have this text. */
const EARLIER_RUST_SDK_TEXT = "the reply's attachment is not from this SDK";

const hasEarlierRustSdk = (module: Uint8Array): boolean =>
  new TextDecoder("latin1").decode(module).includes(EARLIER_RUST_SDK_TEXT) &&
  findScriptSource(module) === undefined;

/** Returns why an upgrade from the module `current` to `next` could lose state, if it could. */
export function findStateLoss(current: Uint8Array, next: Uint8Array): string | undefined {
  return hasEarlierRustSdk(next) && /request|awaitReply/.test(findScriptSource(current) ?? "")
    ? "the new module's Rust SDK misreads the reply to a request that the current module awaited: " +
        "copy vendor/veract-guest from a new project, and build it again"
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
  if (!hasEarlierRustSdk(next)) return;
  const current = (await client.readCode(process)).module;
  const cause = current && findStateLoss(await client.downloadModule(current), next);
  if (cause) throw new InvalidInputError(`the upgrade could lose state, because ${cause}`);
}
