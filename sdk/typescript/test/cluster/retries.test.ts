import assert from "node:assert/strict";
import { after, test } from "node:test";
import {
  Client,
  decodeText,
  getSignedMessage,
  isPaused,
  SecretKey,
  signMessage,
  UnavailableError,
} from "@veract/sdk";
import { TestCluster } from "../support/cluster.js";
import { readModule } from "../support/fixtures.js";
import { forwardRequest, type MockResponse, startMockGateway } from "../support/mock-gateway.js";

const cluster = await TestCluster.start();
after(() => cluster.stop());
const { genesis } = cluster;
const gatewayUrl = cluster.getNode("storage-0").http_url;
const client = await cluster.connectClient();
const module = await client.uploadModule(await readModule("counter"));
const UNAVAILABLE: MockResponse = { status: 503, json: { error: "busy", kind: "unavailable" } };

test("an operation on a paused process that times out keeps its signed message", async (context) => {
  const key = SecretKey.generate();
  const { process } = await client.spawnProcess(key, module, { controller: key.publicKey });
  await client.pause(key, { kind: "process", process });
  const url = await startMockGateway(context, async (request) =>
    request.url?.includes("/results") ? UNAVAILABLE : forwardRequest(request, gatewayUrl),
  );
  const caller = await Client.connect({ genesis, gatewayUrls: [url], timeoutMs: 3000 });
  // With a hash the upgrade would download the module, and the mock forwards only JSON.
  const bytes = await readModule("counter");
  const error = await caller
    .upgradeProcess(key, process, bytes, { allowIncompatible: true, allowFinal: true })
    .catch((error: unknown) => error);
  const message = getSignedMessage(error);
  assert(message, String(error));
  assert.equal((await client.submitSigned(message)).slot, 2n);
});

test("a pause after a stale registry response is a new command", async (context) => {
  const key = SecretKey.generate();
  const { process } = await client.spawnProcess(key, module);
  const scope = { kind: "process", process } as const;
  let isStale = true;
  const url = await startMockGateway(context, async (request) => {
    if (request.method === "POST" || request.url?.includes("/reports")) isStale = false;
    const response = await forwardRequest(request, gatewayUrl);
    return isStale ? { ...response, json: { ...response.json, proof: null } } : response;
  });
  await client.pause(key, scope);
  await client.resume(key, scope);
  const registry = await (await cluster.connectClient([url])).pause(key, scope);
  assert(isPaused(registry.policy, process, key.publicKey));
});

test("a gateway's refusal of a valid policy command is no verdict", async (context) => {
  const key = SecretKey.generate();
  const url = await startMockGateway(context, async (request) =>
    request.method === "POST"
      ? { status: 400, json: { error: "no", kind: "invalid_input" } }
      : forwardRequest(request, gatewayUrl),
  );
  const caller = await cluster.connectClient([url]);
  await assert.rejects(
    caller.pause(key, { kind: "owner", owner: key.publicKey }),
    UnavailableError,
  );
});

test("each message of a batch without an answer fails with its signed message", async (context) => {
  const key = SecretKey.generate();
  const { process } = await client.spawnProcess(key, module);
  const url = await startMockGateway(context, async (request) =>
    request.method === "POST" ? UNAVAILABLE : forwardRequest(request, gatewayUrl),
  );
  const caller = await Client.connect({ genesis, gatewayUrls: [url], timeoutMs: 1000 });
  const messages = await Promise.all(
    ["a", "b"].map((text) => signMessage(client.registry, key, process, text)),
  );
  const results = await caller.submitBatch(messages);
  assert.deepEqual(
    results.map((result) => result.status === "rejected" && getSignedMessage(result.reason)),
    messages,
  );
});

test("messages that wait for a rate limit do not fail the rest of their batch", async () => {
  const [owner, sender] = [SecretKey.generate(), SecretKey.generate()];
  const open = (await client.spawnProcess(owner, module)).process;
  const { process } = await client.spawnProcess(owner, module);
  const scope = { kind: "process", process } as const;
  const bounds = { maxPayloadBytes: null, messagesPerSecond: 1 };
  await client.changePolicy(owner, { kind: "setStrangerBounds", scope, bounds });
  // A pause returns once the schedulers have its registry, and so the bound.
  await client.pause(owner, { kind: "owner", owner: owner.publicKey });
  await client.resume(owner, { kind: "owner", owner: owner.publicKey });
  await client.pause(sender, { kind: "owner", owner: sender.publicKey });
  const targets = [open, ...Array<string>(40).fill(process)];
  const messages = await Promise.all(
    targets.map((target) => signMessage(client.registry, sender, target, "")),
  );
  const caller = await Client.connect({ genesis, gatewayUrls: [gatewayUrl], timeoutMs: 4000 });
  const results = await caller.submitBatch(messages);
  assert.equal(results[0]?.status, "fulfilled");
  assert(results.some(({ status }) => status === "rejected"));
});

test("a payload is signed as it was at the call", async () => {
  const [key, buffer] = [SecretKey.generate(), Buffer.from("a")];
  const spawn = client.spawnProcess(key, module, { payload: buffer });
  buffer.write("b");
  const { process } = await spawn;
  const sent = client.sendMessage(key, process, buffer);
  buffer.write("c");
  await sent;
  const message = await signMessage(client.registry, key, process, buffer);
  buffer.write("d");
  await client.settleSigned(message);
  const { entries } = await client.readLog(process);
  assert.deepEqual(
    entries.map(({ message }) => "body" in message && decodeText(message.body.payload)),
    ["a", "b", "c"],
  );
});
