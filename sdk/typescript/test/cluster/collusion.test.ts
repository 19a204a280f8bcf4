/** Verdicts on what colluding compute units have signed. Mocked reads stand for their verified statements. */

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { type HashedEntry, SecretKey, verifyCascade, verifyProcess } from "@veract/sdk";
import { TestCluster } from "../support/cluster.js";
import { readModule } from "../support/fixtures.js";

const cluster = await TestCluster.start();
after(() => cluster.stop());
const client = await cluster.connectClient();
const key = SecretKey.generate();
const { process } = await client.spawnProcess(key, await readModule("stress"));
const cascade = await client.settleMessage(key, process, "relay 2");
const delivery = await client.findMessage(cascade.messages[2]?.messageId ?? "");
const FORGED_ID = "ab".repeat(32);

test("a forged message fails although its sender's true message has no slot", async (context) => {
  const messages = cascade.messages.map((message) =>
    message.depth === 3 ? { ...message, result: null } : message,
  );
  const readCascade = client.readCascade.bind(client);
  const unsettled = { ...cascade, messages, isSettled: false };
  const mock = context.mock.method(client, "readCascade", readCascade);
  for (const level of ["segment", "full"] as const) {
    mock.mock.mockImplementationOnce(() => Promise.resolve(unsettled));
    assert.equal((await verifyCascade(client, delivery.messageId, { level })).messageCount, 3);
  }
  mock.mock.mockImplementation(() => Promise.resolve(unsettled));
  context.mock.method(client, "findMessage", () => ({ ...delivery, messageId: FORGED_ID }));
  for (const level of ["segment", "full"] as const) {
    await assert.rejects(verifyCascade(client, FORGED_ID, { level }), {
      name: "VerificationError",
      message: /the replay of slot 3 of \w+ does not send it/,
    });
  }
});

test("a message from a slot that does not exist fails", async (context) => {
  const message = { ...delivery.message, sourceSlot: 99n };
  const forged = { ...delivery, message, messageId: FORGED_ID } as HashedEntry;
  context.mock.method(client, "findMessage", () => forged);
  const expected = { name: "VerificationError", message: /slot 99 of \w+ did not send/ };
  await assert.rejects(verifyCascade(client, FORGED_ID), expected);
});

test("a process fails if its committee signs the true state and hides the outbox", async (context) => {
  const { slot } = cascade.entry;
  const [result] = await client.readResults(process, { from: slot, to: slot });
  assert.equal((await verifyProcess(client, process, { slot })).result.outbox.length, 1);
  context.mock.method(client, "readResults", () => [{ ...result, outbox: [] }]);
  const expected = { name: "VerificationError", message: /replay contradicts the result/ };
  await assert.rejects(verifyProcess(client, process, { slot }), expected);
});

test("a timer fails unless the replay of its source slot sets it", async (context) => {
  const { slot } = (await client.settleMessage(key, process, "timer 1 echo late")).entry;
  const { value: timer } = await client.subscribeLog(process, { from: slot + 1n }).next();
  assert.equal(timer?.message.kind, "timer");
  for (const level of ["segment", "full"] as const)
    assert.equal((await verifyCascade(client, timer.messageId, { level })).messageCount, 1);
  for (const change of [{ wakeTime: 1n }, { sourceSlot: slot - 1n }]) {
    const forged = { ...timer, message: { ...timer.message, ...change } };
    context.mock.method(client, "findMessage", () => forged);
    const expected = { name: "VerificationError", message: /does not set it/ };
    await assert.rejects(verifyCascade(client, timer.messageId), expected);
  }
});
