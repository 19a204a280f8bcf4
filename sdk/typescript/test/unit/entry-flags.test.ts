import assert from "node:assert/strict";
import { test } from "node:test";
import { VerificationError } from "@veract/sdk";
import { decode, encode } from "../../src/protocol/codec.js";
import { entryFlagsCodec, getEntryShardCount, isCorrection } from "../../src/protocol/message.js";

test("an entry of version 6 has a shard count, and no unknown flag or mark", () => {
  for (let bits = 64; bits < 256; bits++) {
    for (const marks of [0, 1, 2, 3, 4, 7, 8, 128]) {
      const encoded = Uint8Array.of(bits, marks, 0x20, 0xf3);
      if (bits >= 68 || marks > 7) {
        assert.throws(() => decode(entryFlagsCodec, encoded), VerificationError);
        continue;
      }
      const flags = decode(entryFlagsCodec, encoded);
      assert.equal(getEntryShardCount(flags), 0xf320);
      assert.equal(isCorrection({ flags }), marks % 2 === 1);
      assert.deepEqual(encode(entryFlagsCodec, flags), encoded);
    }
  }
});
