import assert from "node:assert/strict";
import { after, test, type TestContext } from "node:test";
import {
  InvalidInputError,
  OutcomeUnknownError,
  SecretKey,
  signMessage,
  signSpawn,
  UnavailableError,
} from "@veract/sdk";
import { decodeBase64, encodeBase64 } from "../../src/protocol/bytes.js";
import { decode, encode } from "../../src/protocol/codec.js";
import { reportsCodec } from "../../src/protocol/report.js";
import { TestCluster } from "../support/cluster.js";
import { readModule } from "../support/fixtures.js";
import { forwardRequest, type MockResponse, startMockGateway } from "../support/mock-gateway.js";

const cluster = await TestCluster.start();
after(() => cluster.stop());
const honestUrl = cluster.getNode("storage-0").http_url;
const client = await cluster.connectClient([honestUrl]);
const { registry } = client;
const key = SecretKey.generate();
const module = await client.uploadModule(await readModule("counter"));
const { process } = await client.spawnProcess(key, module);
const unknownProcess = "00".repeat(24);
const REFUSAL = { status: 400, json: { kind: "invalid_input", error: "unknown process" } };

/** Starts a gateway that refuses everything but the registry and the reports. */
function startRefusingGateway(
  context: TestContext,
  alterReports = (response: MockResponse) => response,
): Promise<string> {
  return startMockGateway(context, async (request) => {
    if (request.url?.startsWith("/v1/registry")) return forwardRequest(request, honestUrl);
    if (!request.url?.startsWith("/v1/reports")) return REFUSAL;
    return alterReports(await forwardRequest(request, honestUrl));
  });
}

test("true refusals are proved, and name their cause", async () => {
  const cases: [() => Promise<unknown>, RegExp][] = [
    [() => client.sendMessage(key, unknownProcess, ""), /unknown process/],
    [() => client.sendMessage(key, process, "", { ttlMs: -10_000 }), /expired/],
    [() => client.sendMessage(key, process, "", { ttlMs: 700_000 }), /time to expiry/],
    [() => client.spawnProcess(key, "00".repeat(32)), /unknown module/],
    [() => client.readState(process, { slot: 1000n }), /slot 1000 is beyond/],
    [() => client.readState(process, { slot: 0n }), /slots start at 1/],
    [() => client.readLog(unknownProcess), /unknown process/],
    [() => client.downloadBundle("ff".repeat(24)), /unknown process/],
  ];
  for (const [runRequest, message] of cases)
    await assert.rejects(runRequest, { name: InvalidInputError.name, message });
});

test("gateways that agree cannot refuse a stored message or slot", async (context) => {
  const message = await signMessage(registry, key, process, "");
  const { slot } = await client.submitSigned(message);
  const urls = [await startRefusingGateway(context), await startRefusingGateway(context)];
  const deceived = await cluster.connectClient(urls);
  await assert.rejects(deceived.submitSigned(message), OutcomeUnknownError);
  await assert.rejects(deceived.readState(process, { slot }), UnavailableError);
  await assert.rejects(deceived.readLog(process), UnavailableError);
  await assert.rejects(deceived.subscribeLog(process).next(), UnavailableError);
});

test("old reports prove nothing", async (context) => {
  let firstResponse: MockResponse | undefined;
  const url = await startRefusingGateway(context, (response) => (firstResponse ??= response));
  const deceived = await cluster.connectClient([url]);
  const spawn = await signSpawn(registry, key, module);
  await assert.rejects(deceived.readState(spawn.target), InvalidInputError);
  await client.submitSigned(spawn);
  await assert.rejects(deceived.readState(spawn.target), /nonce of a report/);
});

test("the reports of a minority prove nothing", async (context) => {
  const url = await startRefusingGateway(context, ({ json }) => {
    const reports = decode(reportsCodec, decodeBase64(String(json.proof))).slice(1);
    return { status: 200, json: { proof: encodeBase64(encode(reportsCodec, reports)) } };
  });
  const deceived = await cluster.connectClient([url]);
  await assert.rejects(deceived.readState(unknownProcess), /no majority/);
});

test("an unknown process is no verdict while a gateway may hold a copy", async (context) => {
  const lossyUrl = await startMockGateway(context, (request) =>
    request.method === "POST" ? Promise.reject(new Error()) : forwardRequest(request, honestUrl),
  );
  const failoverClient = await cluster.connectClient([lossyUrl, honestUrl]);
  await assert.rejects(failoverClient.sendMessage(key, unknownProcess, ""), {
    name: OutcomeUnknownError.name,
    message: /unknown process/,
  });
});
