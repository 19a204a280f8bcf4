import assert from "node:assert/strict";
import { readdirSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { decodeHex, encodeHex, hashObject, type Hex } from "@veract/sdk";
import { decode, encode } from "../../src/protocol/codec.js";
import { entryCodec, hashEntry } from "../../src/protocol/message.js";
import { hashExecutionResult } from "../../src/protocol/statements.js";
import { compileModule } from "../../src/vm/instance.js";
import { Process } from "../../src/vm/process.js";
import { readJson, REPOSITORY_DIRECTORY } from "../support/fixtures.js";

const GOLDEN_DIRECTORY = "crates/vm/tests/golden-v2";

type GoldenSlot = Record<"entry" | "status" | "result_hash" | "state_root", string>;
type GoldenLog = Record<"network_id" | "process", Hex> &
  Record<"modules" | "restored_objects", Hex[]> &
  Record<"shard_count" | "checkpoint_slots" | "checkpoint_fuel" | "restored_slot", number> & {
    slots: GoldenSlot[];
  };

/** Applies `slots`. Computing a root forces a pending rollback, so `checksEveryRoot` changes the path. */
async function checkSlots(
  process: Process,
  slots: GoldenSlot[],
  checksEveryRoot: boolean,
): Promise<void> {
  for (const slot of slots) {
    const entry = decode(entryCodec, decodeHex(slot.entry));
    assert.equal(encodeHex(encode(entryCodec, entry)), slot.entry);
    const result = await process.applyEntry(hashEntry(entry));
    assert.deepEqual(
      [entry.slot, result.outcome.status, hashExecutionResult(result)],
      [entry.slot, slot.status, slot.result_hash],
    );
    if (checksEveryRoot || slot === slots.at(-1))
      assert.equal(await process.computeStateRoot(), slot.state_root, `slot ${entry.slot}`);
  }
}

for (const name of readdirSync(join(REPOSITORY_DIRECTORY, GOLDEN_DIRECTORY))) {
  const log = readJson(join(GOLDEN_DIRECTORY, name)) as GoldenLog;
  const objects = [...log.modules, ...log.restored_objects].map((object) => decodeHex(object));
  const getObject = (hash: Hex) =>
    objects.find((object) => hashObject(object) === hash) ?? assert.fail(`no object ${hash}`);
  const environment = {
    networkId: log.network_id,
    parameters: {
      shardCount: log.shard_count,
      checkpointSlots: BigInt(log.checkpoint_slots),
      checkpointFuel: BigInt(log.checkpoint_fuel),
    },
    loadModule: (hash: Hex) => compileModule(getObject(hash)),
  };

  test(`${name}: every result and root matches`, () =>
    checkSlots(new Process(environment, log.process), log.slots, true));

  test(`${name}: replay from a restored state matches`, async () => {
    const root = log.slots[log.restored_slot - 1]?.state_root ?? "";
    const process = await Process.restoreState(environment, root, getObject);
    assert.equal(await process.computeStateRoot(), root);
    await checkSlots(process, log.slots.slice(log.restored_slot), false);
  });
}
