import assert from "node:assert/strict";
import { test } from "node:test";
import { findStateLoss } from "../../src/client/state-transfer.js";

/** Returns a module that has only one custom section. */
function buildModule(name: string, text: string): Uint8Array {
  const body = Buffer.concat([Buffer.from([name.length]), Buffer.from(name), Buffer.from(text)]);
  const length = [(body.length & 0x7f) | 0x80, body.length >> 7];
  return Buffer.concat([Buffer.from("\0asm\x01\0\0\0\0"), Buffer.from(length), body]);
}

const buildScript = (version: number, source: string, fields = {}): Uint8Array =>
  buildModule("veract:source", JSON.stringify({ version, files: { "a.js": source }, ...fields }));

test("an upgrade from the first engine is refused if its source could hide state", () => {
  const [next, accepting] = [buildScript(2, ""), buildScript(2, "", { accepts_state_loss: true })];
  for (const [source, cause] of [
    ["export default class A extends withBalance(Object) {}", /an expression computes/],
    ["export default class A extends Map<string, number> {}", /a built-in base class/],
    ["export default class { constructor() { return new Proxy(this, {}) } }", /a proxy/],
    ["const counter = new (class { static count = 0 })();", /not declared at the top level/],
    ["const Store = Map;\nexport default class extends Store {}", /an alias of one/],
    ["class A {\n  exportState() {}\n}\nexport default class extends Set {}", /a built-in base/],
    ["const settings = Object.create({ list: [] });", /a prototype of its own/],
  ] as const) {
    assert.match(findStateLoss(buildScript(1, source), next) ?? "", cause);
    assert.equal(findStateLoss(buildScript(1, source), accepting), undefined);
    assert.equal(findStateLoss(buildScript(2, source), next), undefined);
  }
  const plain = "class Order {}\nexport class Bid extends Order {}\nexport default class Book {}";
  assert.equal(findStateLoss(buildScript(1, plain), next), undefined);
});

test("an upgrade from a script that awaits requests to an earlier Rust SDK is refused", () => {
  const rust = buildModule("data", "the reply's attachment is not from this SDK");
  assert.match(findStateLoss(buildScript(2, "await context.request(a)"), rust) ?? "", /Rust SDK/);
  assert.equal(findStateLoss(buildScript(2, "context.sendRequest(a)"), rust), undefined);
  assert.equal(findStateLoss(rust, rust), undefined);
});
