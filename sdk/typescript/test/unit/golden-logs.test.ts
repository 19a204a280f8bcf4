import assert from "node:assert/strict";
import { readdirSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { decodeHex, encodeHex, type Hex, type Outcome } from "@veract/sdk";
import { decode, encode } from "../../src/protocol/codec.js";
import { entryCodec, hashEntry } from "../../src/protocol/message.js";
import { executionResultV1Codec } from "../../src/protocol/statements.js";
import type { Transaction } from "../../src/vm/host.js";
import { compileModule, Instance, StackExhaustionError } from "../../src/vm/instance.js";
import { Process } from "../../src/vm/process.js";
import { rewriteModule } from "../../src/vm/rewrite.js";
import { readJson, REPOSITORY_DIRECTORY } from "../support/fixtures.js";

const GOLDEN_DIRECTORY = "crates/vm/tests/golden";

type GoldenLog = Record<
  "network_id" | "process" | "module" | "rewritten_module" | "initial_state_root" | "query_payload",
  Hex
> &
  Record<"shard_count" | "checkpoint_slots" | "checkpoint_fuel", number> & {
    slots: {
      entry: Hex;
      result: Hex;
      state_root: Hex;
      is_checkpoint_slot: boolean;
      query_outcome: object;
    }[];
  };

function createProcess(log: GoldenLog): Process {
  const parameters = {
    shardCount: log.shard_count,
    checkpointSlots: BigInt(log.checkpoint_slots),
    checkpointFuel: BigInt(log.checkpoint_fuel),
  };
  return new Process(
    {
      networkId: log.network_id,
      parameters,
      loadModule: () => compileModule(decodeHex(log.module)),
    },
    log.process,
  );
}

async function applyEntry(process: Process, entry: Hex): Promise<Hex> {
  return encodeHex(
    encode(
      executionResultV1Codec,
      await process.applyEntry(hashEntry(decode(entryCodec, decodeHex(entry)))),
    ),
  );
}

function convertOutcome({ status, fuelUsed, output }: Outcome): object {
  return { status, fuel_used: Number(fuelUsed), output: encodeHex(output) };
}

for (const name of readdirSync(join(REPOSITORY_DIRECTORY, GOLDEN_DIRECTORY))) {
  const log = readJson(join(GOLDEN_DIRECTORY, name)) as GoldenLog;

  test(`${name}: the rewrite is identical`, () => {
    assert.equal(encodeHex(rewriteModule(decodeHex(log.module)).bytes), log.rewritten_module);
  });

  test(`${name}: every result, root and query matches`, async () => {
    const process = createProcess(log);
    assert.equal(await process.computeStateRoot(), log.initial_state_root);
    for (const slot of log.slots) {
      assert.equal(await applyEntry(process, slot.entry), slot.result);
      assert.deepEqual(
        convertOutcome(await process.runQuery(decodeHex(log.query_payload))),
        slot.query_outcome,
      );
      assert.equal(await process.computeStateRoot(), slot.state_root);
      assert.equal(process.checkpointSlot === process.position.slot, slot.is_checkpoint_slot);
    }
  });

  test(`${name}: rollbacks over several transactions give the same root`, async () => {
    const process = createProcess(log);
    for (const slot of log.slots) assert.equal(await applyEntry(process, slot.entry), slot.result);
    assert.equal(await process.computeStateRoot(), log.slots.at(-1)?.state_root);
  });
}

test("a slot reports the timer that fired before its message", async () => {
  const log = readJson(join(GOLDEN_DIRECTORY, "timers.json")) as GoldenLog;
  const process = createProcess(log);
  const statuses = [];
  for (const { entry } of log.slots.slice(0, 5)) {
    const { outcome, timers } = await process.applyEntry(
      hashEntry(decode(entryCodec, decodeHex(entry))),
    );
    statuses.push([...timers.map((timer) => timer.outcome.status), outcome.status].join());
  }
  assert.deepEqual(statuses.slice(2), ["success", "success,aborted", "success"]);
});

test("a rollback interprets a transaction that exhausts the stack only in its second run", async (context) => {
  const transactions = new Set<Transaction>();
  let failureCount = 0;
  // eslint-disable-next-line @typescript-eslint/unbound-method -- it is called with a receiver
  const { runTransaction } = Instance.prototype;
  context.mock.method(
    Instance.prototype,
    "runTransaction",
    function (this: Instance, transaction: Transaction, isInterpreted?: boolean) {
      if (transactions.has(transaction) && !isInterpreted)
        return Promise.reject(new StackExhaustionError(`failure ${++failureCount}`));
      transactions.add(transaction);
      return runTransaction.call(this, transaction, isInterpreted);
    },
  );
  const log = readJson(join(GOLDEN_DIRECTORY, "rollback.json")) as GoldenLog;
  const process = createProcess(log);
  for (const slot of log.slots) assert.equal(await applyEntry(process, slot.entry), slot.result);
  assert(failureCount > 0);
});
