import assert from "node:assert/strict";
import { test } from "node:test";
import { isEarlyCheckpoint } from "../../src/vm/checkpoint-rule.js";

test("an early checkpoint needs a new period and enough slots per page", async () => {
  const process = `${"00".repeat(20)}07000000`;
  const start = 30_000_000n - 7n;
  for (const [slotsSinceCheckpoint, previousTimestamp, timestamp, pageCount, expected] of [
    [512n, start - 1n, start, 1, true],
    [512n, start - 1n, start, 0, true],
    [511n, start - 1n, start, 0, false],
    [1023n, start - 1n, start, 2, false],
    [1024n, 0n, 2n ** 64n - 1n, 2, true],
    [8900n, start, start + 9_999_999n, 1, false],
  ] as const) {
    const timing = { slotsSinceCheckpoint, previousTimestamp, timestamp };
    assert.equal(
      await isEarlyCheckpoint(process, timing, () => Promise.resolve(pageCount)),
      expected,
    );
  }
});
