import assert from "node:assert/strict";
import { test } from "node:test";
import { expectFailure } from "../support/expect-failure.js";

test("only a violated assertion is an expected failure", () => {
  expectFailure(() => assert.equal("text".length, 5));
  assert.throws(() => expectFailure(() => assert.equal("text".length, 4)), /remove expectFailure/);
  assert.throws(() => expectFailure(() => assert.equal(JSON.parse("text"), 4)));
});
