import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { setFlagsFromString } from "node:v8";
import { Worker } from "node:worker_threads";
import { ResourceError } from "../../src/errors.js";
import { compileModule } from "../../src/vm/instance.js";
import { readModule } from "../support/fixtures.js";
import { caseNames, replayCase } from "../support/profile.js";

// No case runs long enough to use optimized code, and the next case would wait for its compilation.
setFlagsFromString("--no-wasm-dynamic-tiering");
setFlagsFromString("--no-wasm-tier-up");

const LARGE_STACK_CASE = "recursion with a full operand stack";

for (const name of caseNames.filter((name) => name !== LARGE_STACK_CASE))
  test(`${name}: V8 gives the results of the other engines`, () => replayCase(name));

test("a module that exhausts the default stack gives no verdict, and runs on a larger one", async () => {
  await assert.rejects(replayCase(LARGE_STACK_CASE), {
    name: "ResourceError",
    message: /stackSizeMb/,
  });
  const code = `
    const { parentUrl, name } = require("node:worker_threads").workerData;
    import("tsx/esm/api")
      .then(({ tsImport }) => tsImport("../support/profile.ts", parentUrl))
      .then((profile) => profile.replayCase(name));`;
  const worker = new Worker(code, {
    eval: true,
    workerData: { parentUrl: import.meta.url, name: LARGE_STACK_CASE },
    resourceLimits: { stackSizeMb: 32 },
  });
  assert.deepEqual(await once(worker, "exit"), [0]);
});

test("a module that the engine or this version refuses gives no verdict", async () => {
  const truncated = (await readModule("counter")).subarray(0, 1_000);
  await assert.rejects(compileModule(truncated), ResourceError);
});
