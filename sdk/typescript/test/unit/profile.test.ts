import assert from "node:assert/strict";
import { test } from "node:test";
import { setFlagsFromString } from "node:v8";
import { ResourceError } from "../../src/errors.js";
import { compileModule } from "../../src/vm/instance.js";
import { readModule } from "../support/fixtures.js";
import { caseNames, replayCase } from "../support/profile.js";

// No case runs long enough to use optimized code, and the next case would wait for its compilation.
setFlagsFromString("--no-wasm-dynamic-tiering");
setFlagsFromString("--no-wasm-tier-up");

for (const name of caseNames)
  test(`${name}: V8 gives the results of the other engines`, () => replayCase(name));

test("a module that the engine or this version refuses gives no verdict", async () => {
  const truncated = (await readModule("counter")).subarray(0, 1_000);
  await assert.rejects(compileModule(truncated), ResourceError);
});
