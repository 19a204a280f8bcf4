import assert from "node:assert/strict";
import { test } from "node:test";
import {
  decodeHex,
  encodeHex,
  type Hex,
  InterfaceError,
  InvalidInputError,
  type JsonValue,
  ModuleInterface,
} from "@veract/sdk";
import { listIncompatibilities } from "../../src/interface/compatibility.js";
import { encodeBid } from "../../src/market.js";
import { encodePayload, type Payload } from "../../src/protocol/bytes.js";
import { encodeSized } from "../../src/vm/rewrite.js";
import { readJson, readModule } from "../support/fixtures.js";

type Vector = Record<"type" | "value" | "description", JsonValue> & { payload: Hex; error: string };
const vectors = readJson("docs/spec/vectors/interface.json") as Record<
  "values" | "alternative_inputs" | "invalid_values" | "invalid_payloads" | "invalid_descriptions",
  Vector[]
>;

function describeMessage(type: JsonValue): ModuleInterface {
  return ModuleInterface.fromDescription({ version: 1, message: type });
}

function assertRefused(operation: () => unknown, expected: string): void {
  assert.throws(
    operation,
    (error) => error instanceof InterfaceError && error.message.includes(expected),
    expected,
  );
}

test("vectors convert in both directions", () => {
  for (const { type, value, payload } of [...vectors.values, ...vectors.alternative_inputs])
    assert.equal(encodeHex(describeMessage(type).encode("message", value)), payload);
  for (const { type, value, payload } of vectors.values)
    assert.deepEqual(describeMessage(type).decode("message", decodeHex(payload)), value);
});

test("invalid input is refused with its place and cause", () => {
  for (const { type, value, error } of vectors.invalid_values)
    assertRefused(() => describeMessage(type).encode("message", value), error);
  for (const { type, payload, error } of vectors.invalid_payloads)
    assertRefused(() => describeMessage(type).decode("message", decodeHex(payload)), error);
  for (const { description, error } of vectors.invalid_descriptions)
    assertRefused(() => ModuleInterface.fromDescription(description), error);
  assertRefused(() => describeMessage("u64").encode("message", 2 ** 53), "type u64");
});

test("values that have no exact encoding are refused", () => {
  assertRefused(() => describeMessage("string").encode("message", "a\ud800"), "valid Unicode");
  const settings = describeMessage({ struct: [["limit", { option: "u8" }]] });
  for (const value of [new Map([["limit", 5]]), Promise.resolve({ limit: 5 }), new Date(), () => 5])
    assertRefused(() => settings.encode("message", value), "an object with limit");
  for (const payload of ["\udc00", [300], new Uint16Array([300]), new ArrayBuffer(1), 5, {}])
    assert.throws(() => encodePayload(payload as Payload), InvalidInputError);
});

test("a bid refuses an amount that its bytes would change", () => {
  const escrow = { process: "00".repeat(24), openingBalance: 0n };
  for (const amount of [-200n, 1n << 64n, 2 ** 53, "10"])
    assert.throws(() => encodeBid(escrow, amount as bigint), InvalidInputError);
});

test("an upgrade names each incompatible difference", () => {
  const { upgrades } = vectors as unknown as {
    upgrades: { old: JsonValue; new: JsonValue; differences: string[] }[];
  };
  const parse = (description: JsonValue) =>
    description === null ? undefined : ModuleInterface.fromDescription(description);
  for (const upgrade of upgrades)
    assert.deepEqual(
      listIncompatibilities(parse(upgrade.old), parse(upgrade.new)),
      upgrade.differences,
    );
});

test("the auction's description encodes a bid", async () => {
  assert.equal(ModuleInterface.fromModule(await readModule("counter")), undefined);
  const auction = ModuleInterface.fromModule(await readModule("auction"));
  const bid = { Bid: { amount: 300n, account: { shard: 2, opening_balance: 1000 } } };
  const expected = encodeBid({ process: "0002".padEnd(48, "0"), openingBalance: 1000n }, 300n);
  assert.deepEqual(auction?.encode("message", bid), expected);
});

test("the text of a description is valid exactly if it is for the nodes", () => {
  const { description_texts: cases } = vectors as unknown as {
    description_texts: { text: string; is_valid: boolean }[];
  };
  for (const { text, is_valid: isValid } of cases) {
    const section = [...encodeSized(encodePayload("veract:interface")), ...encodePayload(text)];
    const module = Uint8Array.of(0, 97, 115, 109, 1, 0, 0, 0, 0, ...encodeSized(section));
    if (isValid) assert(ModuleInterface.fromModule(module), text);
    else assert.throws(() => ModuleInterface.fromModule(module), InterfaceError, text);
  }
});
