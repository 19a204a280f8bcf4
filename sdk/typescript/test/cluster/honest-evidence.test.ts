/** Honest evidence verifies, also when it is large or outdated, or one gateway alters it. */

import assert from "node:assert/strict";
import { after, test } from "node:test";
import {
  getShard,
  SecretKey,
  signMessage,
  VerificationError,
  verifyCascade,
  verifyProcess,
} from "@veract/sdk";
import { TestCluster } from "../support/cluster.js";
import { readModule } from "../support/fixtures.js";
import { forwardRequest, type MockResponse, startMockGateway } from "../support/mock-gateway.js";

const cluster = await TestCluster.start(["--schedulers", "1", "--compute", "5", "--storage", "3"]);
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

test("signatures of a former committee are requested again, and are not invalid", async (context) => {
  const message = await signMessage(honestClient.registry, key, process, "echo 1");
  const recorded = new Map<string, MockResponse>();
  let isRecording = true;
  const url = await startMockGateway(context, async (request) => {
    const path = request.url ?? "";
    const outdated = recorded.get(path);
    if (outdated && !isRecording && recorded.delete(path)) return outdated;
    const response = await forwardRequest(request, honestUrl);
    if (isRecording && /\/(messages|state)\b/.test(path)) recorded.set(path, response);
    return response;
  });
  const client = await cluster.connectClient([url]);
  const fetchSigners = async () => [
    ...((await client.settleSigned(message)).messages[0]?.result?.signers ?? []),
    ...(await client.readState(process, { slot: 1n })).signers,
  ];
  await fetchSigners();
  isRecording = false;
  const removed = client.registry.getCommittee(getShard(process)).slice(1);
  for (const unit of removed) {
    const { name } = client.registry.getNode(unit);
    const { exitCode, stderr } = await cluster.runCommand("network", "remove-node", name);
    assert.equal(exitCode, 0, stderr);
  }
  while (
    (await client.refreshRegistry())
      .getCommittee(getShard(process))
      .some((unit) => removed.includes(unit))
  );
  const signers = await fetchSigners();
  assert(signers.length >= 4 && !signers.some((unit) => removed.includes(unit)));
  assert.equal(recorded.size, 0);
});
