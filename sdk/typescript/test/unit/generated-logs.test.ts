/** Replays the seeded logs and forged states whose results the Rust VM has recorded. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { gunzipSync } from "node:zlib";
import { ensure, VerificationError } from "../../src/errors.js";
import { decodeHex, type Hex } from "../../src/protocol/bytes.js";
import { decode } from "../../src/protocol/codec.js";
import { hashObject } from "../../src/protocol/hash.js";
import { entryCodec, hashEntry } from "../../src/protocol/message.js";
import { hashExecutionResult } from "../../src/protocol/statements.js";
import { compileModule } from "../../src/vm/instance.js";
import { type Environment, Process } from "../../src/vm/process.js";

type EntryStep = Record<"entry" | "status" | "result_hash" | "state_root", string>;
interface RestoreStep {
  /** Those that no earlier step has listed. */
  objects: Hex[];
  state_root: Hex;
  is_valid: boolean;
}
type GeneratedLogs = Record<"network_id" | "process", Hex> &
  Record<"shard_count" | "checkpoint_slots" | "checkpoint_fuel", number> & {
    modules: Hex[];
    logs: (EntryStep | RestoreStep)[][];
  };

/** The number of hexadecimal digits that an `EntryStep` keeps of a hash. */
const HASH_DIGITS = 8;

function createLookup<T>(objects: Hex[], convert: (bytes: Uint8Array) => T): (hash: Hex) => T {
  const decoded = objects.map((object) => decodeHex(object));
  const values = new Map(decoded.map((bytes) => [hashObject(bytes), convert(bytes)]));
  return (hash) => {
    const value = values.get(hash);
    ensure(value, `object ${hash} is missing`);
    return value;
  };
}

function createEnvironment(file: GeneratedLogs): Environment {
  return {
    networkId: file.network_id,
    parameters: {
      shardCount: file.shard_count,
      checkpointSlots: BigInt(file.checkpoint_slots),
      checkpointFuel: BigInt(file.checkpoint_fuel),
    },
    loadModule: createLookup(file.modules, compileModule),
  };
}

/** Returns null for an invalid state. */
async function restoreState(
  environment: Environment,
  stateRoot: Hex,
  objects: Hex[],
): Promise<Process | null> {
  try {
    const getObject = createLookup(objects, (bytes) => bytes);
    return await Process.restoreState(environment, stateRoot, getObject);
  } catch (error) {
    if (error instanceof VerificationError) return null;
    throw error;
  }
}

async function replayLog(
  environment: Environment,
  id: Hex,
  steps: (EntryStep | RestoreStep)[],
): Promise<void> {
  let process = new Process(environment, id);
  const objects: Hex[] = [];
  for (const [index, step] of steps.entries()) {
    if ("objects" in step) {
      objects.push(...step.objects);
      const restored = await restoreState(environment, step.state_root, objects);
      const expected = step.is_valid ? step.state_root : undefined;
      assert.equal(await restored?.computeStateRoot(), expected, `restore in step ${index}`);
      process = restored ?? process;
      continue;
    }
    const result = await process.applyEntry(hashEntry(decode(entryCodec, decodeHex(step.entry))));
    const hashes = [hashExecutionResult(result), await process.computeStateRoot()];
    assert.deepEqual(
      [index, result.outcome.status, ...hashes.map((hash) => hash.slice(0, HASH_DIGITS))],
      [index, step.status, step.result_hash, step.state_root],
    );
  }
}

for (const name of ["generated.json.gz", "generated-v6.json.gz"])
  test(`${name}: logs and forged states give the results of the Rust VM`, async () => {
    const path = join(import.meta.dirname, "../../../../crates/vm/tests", name);
    const file = JSON.parse(gunzipSync(readFileSync(path)).toString()) as GeneratedLogs;
    const environment = createEnvironment(file);
    const failures: string[] = [];
    for (const [seed, steps] of file.logs.entries())
      await replayLog(environment, file.process, steps).catch((error: unknown) =>
        failures.push(`seed ${seed}: ${String(error)}`),
      );
    assert(file.logs.length > 0);
    assert.deepEqual(failures, []);
  });
