import assert from "node:assert/strict";
import { test } from "node:test";
import { findStateLoss } from "../../src/client/state-transfer.js";

/** Returns a module that has only one custom section. */
function buildModule(name: string, text: string): Uint8Array {
  const body = Buffer.concat([Buffer.from([name.length]), Buffer.from(name), Buffer.from(text)]);
  const length = [(body.length & 0x7f) | 0x80, body.length >> 7];
  return Buffer.concat([Buffer.from("\0asm\x01\0\0\0\0"), Buffer.from(length), body]);
}

const buildScript = (version: number, source: string): Uint8Array =>
  buildModule(
    "veract:source",
    JSON.stringify({ version, entry: "a.js", files: { "a.js": source } }),
  );

test("an upgrade from a script that awaits requests to an earlier Rust SDK is refused", () => {
  const rust = buildModule("data", "the reply's attachment is not from this SDK");
  assert.match(findStateLoss(buildScript(2, "await context.request(a)"), rust) ?? "", /Rust SDK/);
  assert.equal(findStateLoss(buildScript(2, "context.sendRequest(a)"), rust), undefined);
  assert.equal(findStateLoss(rust, rust), undefined);
});
