/** Honest evidence verifies, also when it is large or one gateway alters it. */

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { SecretKey, VerificationError, verifyCascade, verifyProcess } from "@veract/sdk";
import { TestCluster } from "../support/cluster.js";
import { readModule } from "../support/fixtures.js";
import { forwardRequest, startMockGateway } from "../support/mock-gateway.js";

const cluster = await TestCluster.start();
after(() => cluster.stop());
const honestUrl = cluster.getNode("storage-0").http_url;
const honestClient = await cluster.connectClient([honestUrl]);
const key = SecretKey.generate();
const { process } = await honestClient.spawnProcess(key, await readModule("stress"));
const { entry } = await honestClient.settleMessage(key, process, "relay 2");

test("a verification asks the next gateway after an invalid bundle", async (context) => {
  let bundleCount = 0;
  const dishonestUrl = await startMockGateway(context, async (request) => {
    if (!request.url?.includes("/bundle")) return forwardRequest(request, honestUrl);
    bundleCount++;
    return { status: 200, json: {} };
  });
  const connectClient = () => cluster.connectClient([dishonestUrl, honestUrl]);
  const state = await verifyProcess(await connectClient(), process, { level: "segment" });
  assert.equal(state.slot, 4n);
  const cascade = await verifyCascade(await connectClient(), entry.messageId, { process });
  assert.deepEqual([cascade.messageCount, bundleCount], [3, 2]);
  const client = await cluster.connectClient([dishonestUrl]);
  await assert.rejects(verifyProcess(client, process, { level: "segment" }), VerificationError);
});

test("a cascade whose JSON exceeds the limit of other responses is read", async (context) => {
  const url = await startMockGateway(context, async (request) => {
    const response = await forwardRequest(request, honestUrl);
    if (request.url?.includes("/cascade")) response.json.output = " ".repeat(130 << 20);
    return response;
  });
  const client = await cluster.connectClient([url]);
  assert((await client.readCascade(entry.messageId, { process })).isSettled);
});
