/** A whole committee convicts itself after it has attested true messages. Mocked entries stand for forged ones. */

import assert from "node:assert/strict";
import { after, test } from "node:test";
import {
  findRefutedMessages,
  type HashedEntry,
  type LogRange,
  type Marked,
  readEntries,
  SecretKey,
  UnavailableError,
  verifyCascade,
  verifyProcess,
} from "@veract/sdk";
import { publishFraudProof } from "../../../../explorer/test/fraud.js";
import { getShard } from "../../src/protocol/message.js";
import { TestCluster } from "../support/cluster.js";
import { readModule } from "../support/fixtures.js";

const cluster = await TestCluster.start(["--schedulers", "2", "--compute", "6", "--storage", "3"]);
after(() => cluster.stop());
const client = await cluster.connectClient();
const key = SecretKey.generate();
const { process } = await client.spawnProcess(key, await readModule("stress"));
await client.settleMessage(key, process, "relay 2");
await client.settleMessage(key, process, "timer 1 echo late");
const { value: timer } = await client.subscribeLog(process, { from: 6n }).next();
assert.equal(timer?.message.kind, "timer");
const firstCommittee = [...client.registry.getCommittee(getShard(process))];
for (const member of firstCommittee)
  await publishFraudProof(cluster, client.registry.nodes[member]?.name ?? "");

test("true messages and timers of convicted units are not refuted", async () => {
  for (const level of ["segment", "full"] as const)
    assert.deepEqual((await verifyProcess(client, process, { level })).refutedSlots, []);
  assert.deepEqual((await verifyCascade(client, timer.messageId)).refutedSlots, []);
});

test("an altered message, an invented one and a false timer are refuted", async (context) => {
  const readLog = client.readLog.bind(client);
  const forgeEntry = (entry: HashedEntry) => {
    const message = { ...entry.message, ...(entry.slot === 4n && { sourceSlot: 99n }) };
    const isForged = [3n, 4n, 6n].includes(entry.slot);
    return isForged ? { ...entry, message, messageId: `0${entry.slot}`.repeat(32) } : entry;
  };
  context.mock.method(client, "readLog", async (id: string, range?: LogRange) => {
    const page = await readLog(id, range);
    // A gateway can repeat an old page.
    const lastSlot = range?.confirmEnd ? page.lastSlot : 1n;
    return { ...page, lastSlot, entries: page.entries.map(forgeEntry) };
  });
  assert.deepEqual((await findRefutedMessages(client, process)).refutedSlots, [3n, 4n, 6n]);
  const { refutedMessages } = await findRefutedMessages(client, process, { from: 4n, to: 5n });
  assert.deepEqual(
    refutedMessages.map(({ sourceSlot, attesters }) => [sourceSlot, attesters.length]),
    [[99n, 2]],
  );
});

test("every reader of logs and results marks a refuted message", async (context) => {
  const readLog = client.readLog.bind(client);
  let hasOutage = false;
  await client.getCurrentRegistry();
  context.mock.method(client, "readLog", async (id: string, range?: LogRange) => {
    const page = await readLog(id, range);
    if (!range?.skipMarks) return page;
    if (hasOutage) throw new UnavailableError("the search has failed");
    const forgeEntry = (entry: HashedEntry) =>
      entry.slot === 3n ? { ...entry, messageId: "03".repeat(32) } : entry;
    return { ...page, entries: page.entries.map(forgeEntry) };
  });
  const listMarks = async (items: AsyncIterable<Marked<object>> | Marked<object>[]) => {
    const marks = [];
    for await (const { isRefuted } of items) if (marks.push(isRefuted) === 4) break;
    return marks;
  };
  const readers = {
    readLog: async () => (await client.readLog(process)).entries,
    readEntries: () => readEntries(client, process, 1n, 4n),
    readResults: async () => {
      const readSlot = (slot: bigint) => client.readResults(process, { from: slot, to: slot });
      return (await Promise.all([1n, 2n, 3n, 4n].map(readSlot))).flat();
    },
    subscribeLog: () => client.subscribeLog(process),
    subscribeResults: () => client.subscribeResults(process),
    readProcessFeed: () => client.readProcessFeed({ owner: key.publicKey }),
  };
  const [{ messageId } = { messageId: "" }] = await readEntries(client, process, 3n, 3n);
  assert.equal((await client.findMessage(messageId)).isRefuted, true);
  assert.equal((await client.readCascade(messageId)).entry.isRefuted, true);
  for (const [name, readItems] of Object.entries(readers)) {
    hasOutage = false;
    const expected = [undefined, undefined, true, undefined];
    assert.deepEqual(await listMarks(await readItems()), expected, name);
    hasOutage = true;
    assert.deepEqual((await listMarks(await readItems())).slice(2), [null, null], name);
  }
});

/** Stands for a replay from a checkpoint at slot 1. */
const checkpointStart = {
  startSlot: 1n,
  trustedState: { process, slot: 1n, stateRoot: "00".repeat(32), signers: [0, 1] },
};

test("a checkpoint that yields no true message refutes none", async (context) => {
  const state = { ...(await verifyProcess(client, process)), ...checkpointStart };
  context.mock.method(client, "fetchVerifiedBundle", () => Promise.resolve(state));
  const { refutedSlots, disputedSlots } = await findRefutedMessages(client, process);
  assert.deepEqual([refutedSlots, disputedSlots], [[], []]);
  const { messageId } = await client.settleMessage(key, process, "echo").then(({ entry }) => entry);
  for (const id of [timer.messageId, messageId])
    assert.equal((await verifyCascade(client, id)).level, "full");
});

test("a message that only a checkpoint yields stays disputed", async (context) => {
  const fetchBundle = client.fetchVerifiedBundle.bind(client);
  context.mock.method(
    client,
    "fetchVerifiedBundle",
    async (...parameters: Parameters<typeof fetchBundle<object>>) => ({
      ...(await fetchBundle(...parameters)),
      ...checkpointStart,
    }),
  );
  const found = await findRefutedMessages(client, process);
  assert.deepEqual([found.refutedSlots, found.disputedSlots], [[], [3n, 4n, 6n]]);
  assert.deepEqual(found.trustedSourceStates, [checkpointStart.trustedState]);
  const full = await findRefutedMessages(client, process, { level: "full" });
  assert.deepEqual([full.disputedSlots, full.trustedSourceStates], [[], []]);
});

test("the deferred copy of a forged message is refuted, also without its original in the range", async (context) => {
  const sender = (
    await client.spawnProcess(key, await readModule("stress"), { shard: getShard(process) })
  ).process;
  const scope = { kind: "process", process } as const;
  await client.pause(key, scope);
  const from = (await client.readLog(process)).lastSlot + 1n;
  await client.sendMessage(key, sender, `send ${process} echo`);
  const entries = client.subscribeLog(process, { from });
  await entries.next();
  await client.resume(key, scope);
  await entries.next();
  await entries.return();
  assert.deepEqual((await findRefutedMessages(client, process, { from })).refutedSlots, []);
  const readLog = client.readLog.bind(client);
  context.mock.method(client, "readLog", async (id: string, range?: LogRange) => {
    const page = await readLog(id, range);
    const forgeEntry = (entry: HashedEntry) =>
      id === process && entry.slot === from ? { ...entry, messageId: "00".repeat(32) } : entry;
    const attesters = page.attesters.map((signers, index) =>
      id === process && page.entries[index]?.slot === from ? firstCommittee : signers,
    );
    return { ...page, entries: page.entries.map(forgeEntry), attesters };
  });
  assert.deepEqual((await findRefutedMessages(client, process, { from })).refutedSlots, [
    from,
    from + 1n,
  ]);
  const { refutedMessages } = await findRefutedMessages(client, process, { from: from + 1n });
  assert.deepEqual(
    refutedMessages.map(({ slot, originalSlot, source }) => [slot, originalSlot, source]),
    [[from + 1n, from, sender]],
  );
});
