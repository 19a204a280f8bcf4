import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import {
  decodeText,
  hashObject,
  IncompatibleUpgradeError,
  InvalidInputError,
  isImmutable,
  SecretKey,
  verifyCascade,
  verifyProcess,
} from "@veract/sdk";
import { TestCluster } from "../support/cluster.js";
import { readModule, REPOSITORY_DIRECTORY } from "../support/fixtures.js";

const cluster = await TestCluster.start();
after(() => cluster.stop());
const client = await cluster.connectClient();
const [key, successor] = [SecretKey.generate(), SecretKey.generate()];

test("a ledger refunds a failed transfer, is upgraded and retired, and replay agrees", async () => {
  const module = await readModule("ledger");
  const { process } = await client.spawnProcess(key, module, { controller: key.publicKey });
  assert.equal(isImmutable(process), false);
  await client.settleMessage(key, process, "mint alice 100");
  await client.settleMessage(key, process, "lock alice 5 600000000");
  const transfer = await client.settleMessage(
    key,
    process,
    `transfer alice 30 ${"00".repeat(24)} bob 600000000`,
  );
  assert.deepEqual(
    transfer.messages.map(({ result }) => [result?.outcome.status, result?.events[0]?.tag]),
    [
      ["success", "debit"],
      ["not_spawned", undefined],
      ["success", "credit"],
    ],
  );
  assert.equal((await verifyCascade(client, transfer.entry.messageId)).messageCount, 3);

  assert.equal(
    (await client.upgradeProcess(successor, process, module)).outcome.status,
    "unauthorized",
  );
  await client.setController(key, process, successor.publicKey);
  // An empty custom section gives the same code another hash.
  const next = Uint8Array.from([...module, 0, 1, 0]);
  const { entry } = await client.upgradeProcess(successor, process, next);
  assert.equal(decodeText((await client.runQuery(process, "alice")).outcome.output), "95");
  const upgrade = {
    slot: entry.slot,
    previousModule: hashObject(module),
    module: hashObject(next),
  };
  for (const level of ["full", "segment"] as const) {
    const { upgrades, controller } = await verifyProcess(client, process, { level });
    assert.deepEqual([upgrades, controller], [[upgrade], successor.publicKey]);
  }
  await client.retireProcess(successor, process);
  assert.equal((await verifyProcess(client, process)).isRetired, true);
});

test("an incompatible upgrade and a missing controller are refused before signing", async () => {
  const counter = await readModule("counter");
  const describeMessage = (type: string) => {
    const name = "veract:interface";
    const section = Buffer.from(`${name}{"version":1,"message":"${type}"}`);
    return Uint8Array.from([...counter, 0, section.length + 1, name.length, ...section]);
  };
  const [unsigned, signed] = [describeMessage("u64"), describeMessage("i64")];
  const { process } = await client.spawnProcess(key, unsigned, { controller: key.publicKey });
  await assert.rejects(client.upgradeProcess(key, process, signed), {
    name: IncompatibleUpgradeError.name,
    differences: ["message: the type was u64, and is i64"],
  });
  await assert.rejects(client.setController(key, process, "00".repeat(24)), InvalidInputError);
  await client.upgradeProcess(key, process, signed, { allowIncompatible: true });
  const { slot, module, controller } = await client.readCode(process);
  assert.deepEqual([slot, module, controller], [2n, hashObject(signed), key.publicKey]);
});

test("an upgrade to a module of an earlier SDK fails, and replay agrees", async () => {
  const module = await readFile(
    join(REPOSITORY_DIRECTORY, "crates/harness/tests/fixtures/merged-keys.wasm"),
  );
  const { process } = await client.spawnProcess(key, module, { controller: key.publicKey });
  await client.settleMessage(key, process, Uint8Array.of(100, 7));
  const { outcome } = await client.upgradeProcess(key, process, module);
  assert.equal(outcome.status, "not_upgradable");
  assert.match(decodeText(outcome.output) ?? "", /rebuild it with the current guest SDK/);
  assert.deepEqual([...(await client.settleMessage(key, process, "")).outcome.output], [107]);
  assert.deepEqual((await verifyProcess(client, process)).upgrades, []);
});

test("a controller is refused for a module that can never be upgraded", async () => {
  const controller = key.publicKey;
  const { process } = await client.spawnProcess(key, await readModule("counter"), { controller });
  for (const module of [await readModule("key-value"), await readModule("chain")]) {
    await assert.rejects(client.spawnProcess(key, module, { controller }), /never be upgraded/);
    await client.spawnProcess(key, module, { controller, allowFinal: true });
  }
  const section = Buffer.from("\x01xthis process does not implement export_state");
  const last = Uint8Array.from([...(await readModule("counter")), 0, section.length, ...section]);
  await assert.rejects(client.upgradeProcess(key, process, last), /never be upgraded/);
  const { outcome } = await client.upgradeProcess(key, process, last, { allowFinal: true });
  assert.equal(outcome.status, "success");
});

test("a message that arrives in a pause is handled after the upgrade, and replay agrees", async () => {
  const [counter, stress] = [await readModule("counter"), await readModule("stress")];
  const { process } = await client.spawnProcess(key, counter, { controller: key.publicKey });
  const sender = await client.spawnProcess(key, stress);
  await client.pause(key, { kind: "process", process });
  const { messageId } = await client.sendMessage(key, sender.process, `send ${process} one`);
  for await (const { outcome } of client.subscribeResults(process, { from: 2n, to: 2n }))
    assert.equal(outcome.status, "deferred");
  assert.equal((await client.upgradeProcess(key, process, counter)).outcome.status, "success");
  assert.equal((await client.readCode(process)).deferredCount, 1n);
  assert.equal(decodeText((await client.runQuery(process, "")).outcome.output), "0");
  await verifyProcess(client, process);
  await client.resume(key, { kind: "process", process });
  assert.equal((await verifyCascade(client, messageId)).messageCount, 3);
  assert.equal(decodeText((await client.runQuery(process, "")).outcome.output), "1");
});
