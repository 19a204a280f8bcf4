import assert from "node:assert/strict";
import { test } from "node:test";
import {
  concatenateBytes,
  decodeHex,
  EMPTY_BYTES,
  encodePayload,
} from "../../src/protocol/bytes.js";
import { bytes, decode, defineList, encode, u16 } from "../../src/protocol/codec.js";
import { type Spawn, spawnCodec } from "../../src/protocol/message.js";
import { executionResultCodec } from "../../src/protocol/statements.js";
import { segmentCodec } from "../../src/verifier/segment.js";
import { decodeRootObject } from "../../src/vm/state.js";

/** Returns a root object in which every field but `spawn` is zero or empty. */
function encodeRootObject(spawn: Spawn): Uint8Array {
  const [record, guest] = [decodeHex("00".repeat(90)), decodeHex("00".repeat(17))];
  return concatenateBytes([encodePayload("R\x01"), record, [1], encode(spawnCodec, spawn), guest]);
}

test("a start state above the spawn limits is refused before it can run", () => {
  const [module, owner] = ["00".repeat(32), "00".repeat(32)];
  const spawn = { module, vmVersion: 1, memoryPages: 1, fuelPerMessage: 20_000_000_000n, owner };
  assert.deepEqual(decodeRootObject(encodeRootObject(spawn)).spawned?.spawn, spawn);
  for (const [change, expected] of [
    [{ fuelPerMessage: 1n << 62n }, /fuel per message/],
    [{ memoryPages: 16_385 }, /memory page count/],
    [{ vmVersion: 3 }, /VM version/],
  ] as const) {
    assert.throws(() => decodeRootObject(encodeRootObject({ ...spawn, ...change })), expected);
  }
});

test("lists of tiny objects are refused, also when they are nested, and numbers are not", () => {
  const codec = defineList(defineList(bytes));
  const lists = Array.from({ length: 1000 }, () => Array<Uint8Array>(1000).fill(EMPTY_BYTES));
  assert.throws(() => decode(codec, encode(codec, lists)), /count of list items/);
  const numbers = Array<number>(1_000_000).fill(1);
  assert.equal(decode(defineList(u16), encode(defineList(u16), numbers)).length, numbers.length);
});

test("a segment with more objects than any state has is refused", () => {
  assert.throws(() => decode(segmentCodec, Uint8Array.of(1, 0, 2, 0)), /list length is 131073/);
});

test("results that hold only the smallest events are decoded", () => {
  const hash = "00".repeat(32);
  const result = {
    process: "00".repeat(24),
    slot: 1n,
    logHash: hash,
    messageId: hash,
    cascade: "00".repeat(16),
    outcome: { status: "success" as const, fuelUsed: 0n, output: EMPTY_BYTES },
    outbox: [],
    timers: [],
    events: Array.from({ length: 3072 }, () => ({ tag: "e", data: EMPTY_BYTES })),
  };
  const [codec, results] = [defineList(executionResultCodec), Array(200).fill(result)];
  assert.equal(decode(codec, encode(codec, results)).length, results.length);
});
