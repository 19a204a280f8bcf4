import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { findStateLoss } from "../../src/client/state-transfer.js";
import { findRefusedConstruct, findScriptSource } from "../../src/vm/script-source.js";

/** Returns a module that has only one custom section. */
function buildModule(name: string, text: string): Uint8Array {
  const body = Buffer.concat([Buffer.from([name.length]), Buffer.from(name), Buffer.from(text)]);
  const length = [(body.length & 0x7f) | 0x80, body.length >> 7];
  return Buffer.concat([Buffer.from("\0asm\x01\0\0\0\0"), Buffer.from(length), body]);
}

const buildScript = (version: number, source: string, fields = {}): Uint8Array =>
  buildModule(
    "veract:source",
    JSON.stringify({ version, ...fields, entry: "a.js", files: { "a.js": source } }),
  );

const findConstruct = (current: Uint8Array, next: Uint8Array): string | null =>
  findRefusedConstruct(findScriptSource(current) ?? "", findScriptSource(next) ?? "") ?? null;

test("an upgrade from the first engine is refused if its source could hide state", () => {
  const path = new URL("../../../../crates/vm/tests/script-sources.json", import.meta.url);
  const cases = JSON.parse(readFileSync(path, "utf8")) as [string, string | null][];
  const accepting = buildScript(2, "", { accepts_state_loss: true });
  for (const [source, expected] of cases) {
    const current = buildScript(1, source);
    assert.equal(findConstruct(current, buildScript(1, "")), expected, source);
    const isBundle = expected?.includes("bundler");
    assert.equal(findConstruct(current, buildScript(2, "")), isBundle ? null : expected);
    assert.equal(findConstruct(current, buildScript(1, source)), isBundle ? null : expected);
    const isAlwaysRefused = expected === "import.meta";
    assert.equal(findConstruct(current, buildScript(2, source)), isAlwaysRefused ? expected : null);
    assert.equal(findConstruct(current, accepting), null);
    assert.equal(findConstruct(buildScript(2, source), buildScript(2, "")), null);
  }
});

test("an upgrade from a script that awaits requests to an earlier Rust SDK is refused", () => {
  const rust = buildModule("data", "the reply's attachment is not from this SDK");
  assert.match(findStateLoss(buildScript(2, "await context.request(a)"), rust) ?? "", /Rust SDK/);
  assert.equal(findStateLoss(buildScript(2, "context.sendRequest(a)"), rust), undefined);
  assert.equal(findStateLoss(rust, rust), undefined);
});
