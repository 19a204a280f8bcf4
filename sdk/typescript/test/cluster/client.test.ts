import assert from "node:assert/strict";
import { after, test } from "node:test";
import {
  Client,
  decodeText,
  InvalidInputError,
  NotFoundError,
  SecretKey,
  signMessage,
  VerificationError,
  verifyProcess,
} from "@veract/sdk";
import { TestCluster } from "../support/cluster.js";
import { readModule } from "../support/fixtures.js";

const cluster = await TestCluster.start();
after(() => cluster.stop());
const client = await cluster.connectClient();
const key = SecretKey.generate();

async function spawnStressProcess(): Promise<string> {
  return (
    await client.spawnProcess(key, await readModule("stress"), { fuelPerMessage: 50_000_000n })
  ).process;
}

test("a client connects with a network id, and refuses another network", async () => {
  const gatewayUrls = [cluster.getNode("storage-0").http_url];
  const { registry } = await Client.connect({ networkId: client.registry.networkId, gatewayUrls });
  assert.deepEqual(registry.genesis, cluster.genesis);
  await assert.rejects(
    Client.connect({ networkId: "00".repeat(32), gatewayUrls }),
    VerificationError,
  );
});

test("queries read any slot, and a dry run leaves no trace", async () => {
  const process = await spawnStressProcess();
  const { entry, outcome } = await client.settleMessage(key, process, "echo héllo");
  assert.deepEqual([entry.slot, decodeText(outcome.output)], [2n, "héllo"]);
  // The client's clock has a resolution of 1 ms.
  await new Promise((resolve) => setTimeout(resolve, 2));
  const dryRun = await client.dryRunMessage(key.publicKey, process, "send self echo x");
  assert.deepEqual(
    dryRun.outbox.map(({ target, body }) => [target, decodeText(body.payload)]),
    [[process, "echo x"]],
  );
  assert.ok(dryRun.timestamp > entry.timestamp);
  for (const [options, expected] of [
    [{ slot: 2n }, entry.timestamp],
    [{ timestamp: 1n << 60n }, 1n << 60n],
  ] as const) {
    const { timestamp } = await client.dryRunMessage(key.publicKey, process, "", options);
    assert.equal(timestamp, expected);
  }
  const [first, latest] = [
    await client.runQuery(process, "", { slot: 1n }),
    await client.runQuery(process, ""),
  ];
  assert.deepEqual([first.slot, latest.slot], [1n, 2n]);
  assert.notDeepEqual(first.outcome.output, latest.outcome.output);
});

test("replay agrees with the committee after traps, growth, spawns and timers", async () => {
  const process = await spawnStressProcess();
  const module = await client.uploadModule(await readModule("counter"));
  const statuses = {
    "grow 2048": "success",
    "grow 1024; send self echo lost; trap failure": "aborted",
    "spin 1000000000": "out_of_fuel",
    "recurse 1000000": "stack_overflow",
    "fanout 5000 self": "limit_exceeded",
    [`spawn ${module} inherit x`]: "success",
    "timer 1 dirty 5": "success",
    "dirty 100": "success",
  };
  for (const [command, status] of Object.entries(statuses)) {
    assert.equal(
      (await client.settleMessage(key, process, command)).outcome.status,
      status,
      command,
    );
  }
  const { level, slot, stateRoot } = await verifyProcess(client, process);
  assert.deepEqual(
    [level, stateRoot],
    ["full", (await client.readState(process, { slot })).stateRoot],
  );
});

test("the messages of a batch succeed or fail separately", async () => {
  const process = await spawnStressProcess();
  const valid = await signMessage(client.registry, key, process, "echo");
  const [assigned, refused] = await client.submitBatch([
    valid,
    { ...valid, nonce: valid.nonce ^ 1n },
  ]);
  assert.equal(assigned?.status === "fulfilled" && assigned.value.slot, 2n);
  assert(refused?.status === "rejected" && refused.reason instanceof InvalidInputError);
});

test("invalid input and unknown ids have their own errors", async () => {
  const process = await spawnStressProcess();
  await assert.rejects(client.readState("../genesis"), InvalidInputError);
  await assert.rejects(
    client.sendMessage(key, process, new Uint8Array((1 << 20) + 1)),
    InvalidInputError,
  );
  await assert.rejects(client.uploadModule(Uint8Array.of(1, 2, 3)), InvalidInputError);
  await assert.rejects(client.readState("00".repeat(24)), /unknown process/);
  await assert.rejects(client.findMessage("00".repeat(32)), NotFoundError);
  await assert.rejects(client.subscribeLog("00".repeat(24)).next(), /unknown process/);
});

test("sends and a subscription continue when their gateway is killed", async () => {
  const target = await spawnStressProcess();
  const [first, second] = [cluster.getNode("compute-0"), cluster.getNode("storage-0")];
  const failoverClient = await cluster.connectClient([first.http_url, second.http_url]);
  const slots: bigint[] = [];
  for await (const { slot } of failoverClient.subscribeLog(target)) {
    slots.push(slot);
    if (slot === 3n) process.kill(first.pid, "SIGKILL");
    if (slot === 6n) break;
    await failoverClient.settleMessage(key, target, "echo");
  }
  assert.deepEqual(slots, [1n, 2n, 3n, 4n, 5n, 6n]);
});

test("an abort signal ends an idle subscription", async () => {
  const subscription = client.subscribeLog(await spawnStressProcess(), {
    from: 2n,
    signal: AbortSignal.timeout(200),
  });
  assert.equal((await subscription.next()).done, true);
});

test("a client whose clock is wrong takes the expiry from the network's time", async (context) => {
  const [process, getTrueTime] = [await spawnStressProcess(), Date.now];
  for (const errorMs of [-61_000, 600_000]) {
    const clock = context.mock.method(Date, "now", () => getTrueTime() + errorMs);
    const skewedClient = await cluster.connectClient();
    const { message } = await skewedClient.sendMessage(key, process, "echo");
    assert(message.kind === "client");
    const lifetimeMs = Number(message.expiresAt / 1000n) - getTrueTime();
    assert(lifetimeMs > 30_000 && lifetimeMs < 90_000, `lifetime is ${lifetimeMs} ms`);
    clock.mock.restore();
  }
});
