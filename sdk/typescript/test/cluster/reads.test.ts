/** Reads and subscriptions with lagging replicas, slow links and a clock that steps. */

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import {
  Client,
  readEntries,
  readEvidence,
  SecretKey,
  UnavailableError,
  verifyProcess,
} from "@veract/sdk";
import { TestCluster } from "../support/cluster.js";
import { readModule } from "../support/fixtures.js";
import { readLaggingPage } from "../support/lagging-replica.js";
import { forwardRequest, startMockGateway, startServer } from "../support/mock-gateway.js";

const cluster = await TestCluster.start();
after(() => cluster.stop());
const [client, key] = [await cluster.connectClient(), SecretKey.generate()];

test("a lagging replica does not end a log", async (context) => {
  const { process } = await client.spawnProcess(key, await readModule("counter"));
  const { entry } = await client.settleMessage(key, process, "");
  const gatewayUrl = cluster.getNode("scheduler-0").http_url;
  const laggingUrl = await startMockGateway(context, async (request) =>
    request.url?.includes("/log?from=1&")
      ? { status: 200, json: await readLaggingPage(gatewayUrl + request.url) }
      : forwardRequest(request, gatewayUrl),
  );
  const reader = await cluster.connectClient([laggingUrl]);
  assert.equal((await readEntries(reader, process, 1n, 9n)).at(-1)?.logHash, entry.logHash);
  assert.equal((await reader.readLog(process)).lastSlot, 2n);
  await assert.rejects(readEvidence(reader, process, 3n), UnavailableError);
  const foreignCursor = { slot: 1n, logHash: "00".repeat(32) };
  await assert.rejects(reader.checkCursor(process, foreignCursor), { name: "HistoryChangedError" });
  assert.equal((await reader.readLog(process)).lastSlot, 2n);
});

test("the page after the last cursor of a range is empty", async () => {
  const { process } = await client.spawnProcess(key, await readModule("counter"));
  const { entry } = await client.settleMessage(key, process, "");
  const range = { after: entry, to: entry.slot };
  assert.deepEqual((await client.readLog(process, range)).entries, []);
  assert.deepEqual(await client.readResults(process, range), []);
});

test("a subscription yields a page that a slow link delivers in 25 s", async (context) => {
  const { process } = await client.spawnProcess(key, await readModule("counter"));
  const gatewayUrl = cluster.getNode("scheduler-0").http_url;
  const readFirstSlot = async (delaySeconds: number) => {
    const controller = new AbortController();
    const { signal } = controller;
    const slowUrl = await startServer(context, ({ url = "" }, response) => {
      const forwardSlowly = async () => {
        const { body } = await fetch(gatewayUrl + url, { signal });
        let slowByteCount = url.includes("/events") ? delaySeconds : 0;
        if (slowByteCount > 0) response.on("close", () => controller.abort());
        for await (let chunk of body as AsyncIterable<Uint8Array>) {
          for (; slowByteCount > 0 && chunk.length > 0; slowByteCount--) {
            response.write(chunk.subarray(0, 1));
            chunk = chunk.subarray(1);
            await sleep(1000, undefined, { signal });
          }
          response.write(chunk);
        }
        response.end();
      };
      forwardSlowly().catch(() => response.destroy());
    });
    const reader = await Client.connect({ genesis: cluster.genesis, gatewayUrls: [slowUrl] });
    const { value } = await reader.subscribeLog(process, { signal }).next();
    controller.abort();
    return value?.slot;
  };
  assert.equal(await readFirstSlot(1), 1n);
  const slot = await readFirstSlot(25);
  assert.equal(slot, 1n);
});

test("the time for a message's expiry survives a step of the local clock", async (context) => {
  const sender = await cluster.connectClient();
  // A slow test must not reach the client's periodic check of its clock.
  const uptimeMs = performance.now();
  context.mock.method(performance, "now", () => uptimeMs);
  const initialTimeMs = await sender.getNetworkTime();
  context.mock.method(Date, "now", () => initialTimeMs - 3_600_000);
  const timeMs = await sender.getNetworkTime();
  assert.ok(timeMs > initialTimeMs - 30_000, "the time follows the step");
});

test("a cascade with 20 MB of control characters in its outputs settles", async () => {
  const { genesis } = cluster;
  const gatewayUrls = [cluster.getNode("scheduler-0").http_url];
  const sender = await Client.connect({ genesis, gatewayUrls, timeoutMs: 180_000 });
  const { process } = await client.spawnProcess(key, await readModule("stress"));
  const outcome = await sender
    .settleMessage(key, process, `fanout 2 self fanout 10 self echo ${"\x01".repeat(1_000_000)}`)
    .then(({ outcome }) => outcome.status, String);
  assert.match(outcome, /success|response size in bytes/);
  assert.equal(outcome, "success");
});

test("a dry run whose JSON exceeds 128 MiB is read", async () => {
  const gatewayUrls = [cluster.getNode("scheduler-0").http_url];
  const reader = await Client.connect({
    genesis: cluster.genesis,
    gatewayUrls,
    timeoutMs: 120_000,
  });
  const { process } = await reader.spawnProcess(key, await readModule("stress"));
  const payload = `fanout 2000 ${process} ${"ignore ".padEnd(8000, "\x01")}`;
  const { outbox } = await reader.dryRunMessage(key.publicKey, process, payload);
  assert.equal(outbox.length, 2000);
});

test("a fan-out across shards settles, and its replay verifies", async () => {
  const module = await client.uploadModule(await readModule("stress"));
  const { process } = await client.spawnProcess(key, await readModule("stress"));
  const buildSpawn = (_: unknown, index: number) =>
    `spawn ${module} ${index % 2} echo ${String(index).padStart(24, "0")};`;
  const cascade = await client.settleMessage(
    key,
    process,
    Array.from({ length: 20 }, buildSpawn).join(""),
  );
  assert.equal(cascade.messages.length, 21);
  assert.equal((await verifyProcess(client, process)).slot, 2n);
});
