/** Every call refuses an option that it would ignore, and `connect` loads the registry. */

/* eslint-disable @typescript-eslint/no-unsafe-never -- `never` passes what only JavaScript can. */

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import * as sdk from "../../src/index.js";
import { Market } from "../../src/market.js";
import { encodeBase64 } from "../../src/protocol/bytes.js";
import { decode, encode } from "../../src/protocol/codec.js";
import { registryUpdateCodec } from "../../src/protocol/registry.js";
import { proofFileCodec } from "../../src/verifier/proof-file.js";
import { readJson } from "../support/fixtures.js";
import { startMockGateway, startServer } from "../support/mock-gateway.js";

const [PROCESS, HASH] = ["00".repeat(24), "00".repeat(32)];
const vectors = readJson("docs/spec/vectors/proof-files-starts.json") as {
  genesis: unknown;
  files: { name: string; file: string }[];
};
const genesis = sdk.parseGenesis(JSON.stringify(vectors.genesis));
const key = sdk.SecretKey.generate();

async function createSilentClient(context: TestContext): Promise<sdk.Client> {
  const gatewayUrls = [await startServer(context, () => undefined)];
  return sdk.Client.create({ genesis, gatewayUrls, timeoutMs: 100 });
}

test("every call refuses an unknown option", async (context) => {
  const client = await createSilentClient(context);
  const { registry } = client;
  const options = { unknown: true } as never;
  const uploader = { uploadModule: () => Promise.resolve(HASH) } as unknown as sdk.Client;
  const market = await Market.create(uploader, key, () => Promise.resolve(new Uint8Array()));
  for (const startCall of [
    () => sdk.Client.connect(options),
    () => sdk.Client.create(options),
    () => client.spawnProcess(key, HASH, options),
    () => client.upgradeProcess(key, PROCESS, HASH, options),
    () => client.setController(key, PROCESS, null, options),
    () => client.retireProcess(key, PROCESS, options),
    () => client.sendMessage(key, PROCESS, "", options),
    () => client.settleMessage(key, PROCESS, "", options),
    () => client.findMessage(HASH, options),
    () => client.readCascade(HASH, options),
    () => client.readLog(PROCESS, options),
    () => client.subscribeLog(PROCESS, options).next(),
    () => client.readResults(PROCESS, options),
    () => client.subscribeResults(PROCESS, options).next(),
    () => client.readProcessFeed(options).next(),
    () => client.findProcesses(options).next(),
    () => client.readState(PROCESS, options),
    () => client.readCode(PROCESS, options),
    () => client.runQuery(PROCESS, "", options),
    () => client.dryRunMessage(HASH, PROCESS, "", options),
    () => client.downloadCascadeBundle(HASH, options),
    () => client.fetchUnverified(options),
    () => sdk.readInterface(client, PROCESS, options),
    () => sdk.signMessage(registry, key, PROCESS, "", options),
    () => sdk.signControl(registry, key, PROCESS, { kind: "retire" }, options),
    () => sdk.signSpawn(registry, key, HASH, options),
    () => sdk.verifyProcess(client, PROCESS, options),
    () => sdk.verifyCascade(client, HASH, options),
    () => sdk.verifyProofFile(genesis, new Uint8Array(), options),
    () => sdk.verifyProofFileOnline(client, new Uint8Array(), options),
    () => market.spawnAuction(options),
  ]) {
    const expected = { name: "InvalidInputError", message: /^unknown option unknown; this call/ };
    await assert.rejects(startCall, expected, String(startCall));
  }
});

test("an option of another type is refused", async (context) => {
  const client = await createSilentClient(context);
  for (const [startCall, message] of [
    [() => client.readResults(PROCESS, { tags: "paid" as never }), /^tags must be an array/],
    [() => client.subscribeResults(PROCESS, { failed: "false" as never }).next(), /^failed must/],
    [() => client.readState(PROCESS, 3n as never), /^options must be an object/],
    [() => client.downloadBundle(PROCESS, { slot: 3n } as never), /^slot must be a bigint/],
    [() => sdk.readEvidence(client, PROCESS, 3 as never), /^slot must be a bigint/],
    [() => sdk.readEvidence(client, PROCESS, undefined as never), /^slot must be a bigint/],
    [() => sdk.readEntries(client, PROCESS, 1 as never, 3n), /^from must be a bigint/],
    [() => sdk.readEntries(client, PROCESS, 1n, undefined as never), /^to must be a bigint/],
    [() => sdk.verifyProcess(client, PROCESS, { level: "attested" as never }), /^level must/],
    [() => sdk.Client.create({ genesis, networkId: HASH }), /not of networkId/],
  ] as const)
    await assert.rejects(startCall, { name: "InvalidInputError", message });
});

test("a nonce and a signing time decide every byte of a spawn", async (context) => {
  const { registry } = await createSilentClient(context);
  const signSpawns = (getNonce: (index: number) => bigint) =>
    Promise.all(
      Array.from({ length: 16 }, (_, index) =>
        sdk.signSpawn(registry, key, HASH, { nonce: getNonce(index), signedAtMs: 1000 }),
      ),
    );
  assert.equal(new Set((await signSpawns(() => 7n)).map(sdk.hashClientMessage)).size, 1);
  assert(new Set((await signSpawns(BigInt)).map(({ target }) => sdk.getShard(target))).size > 1);
});

test("connect loads the convictions, which are otherwise unknown and not empty", async (context) => {
  const file = vectors.files.find(({ name }) => name === "refused: revoked checkpoint")?.file;
  const { registryUpdate } = decode(proofFileCodec, sdk.decodeHex(file ?? ""));
  assert(registryUpdate);
  const proof = encodeBase64(encode(registryUpdateCodec, registryUpdate));
  let status = 200;
  const url = await startMockGateway(context, () => Promise.resolve({ status, json: { proof } }));
  const client = await sdk.Client.connect({ genesis, gatewayUrls: [url] });
  assert.equal(client.registry.convictions.length, 1);

  status = 503;
  const isolated = await sdk.Client.connect({ genesis, gatewayUrls: [url], timeoutMs: 1500 });
  assert.throws(() => isolated.registry.convictions, sdk.UnavailableError);
  status = 200;
  assert.equal((await isolated.refreshRegistry()).convictions.length, 1);
});

test("a genesis file may have upper-case hexadecimal digits", () => {
  const text = JSON.stringify(vectors.genesis);
  const upperCaseText = text.replace(/[0-9a-f]{64}/g, (digits) => digits.toUpperCase());
  assert.notEqual(upperCaseText, text);
  assert.deepEqual(sdk.parseGenesis(upperCaseText), genesis);
});
