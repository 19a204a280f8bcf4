/** Streams and cursors across a restore of the whole network. */

import assert from "node:assert/strict";
import { after, test } from "node:test";
import {
  Client,
  decodeBase64,
  formatCursor,
  HistoryChangedError,
  InvalidInputError,
  SecretKey,
  UnavailableError,
  VerificationError,
  verifyCascade,
  verifyProcess,
} from "@veract/sdk";
import { resultsCodec } from "../../src/client/cascade.js";
import { encodeBase64 } from "../../src/protocol/bytes.js";
import { decode, encode } from "../../src/protocol/codec.js";
import { TestCluster } from "../support/cluster.js";
import { readModule } from "../support/fixtures.js";
import { forwardRequest, startMockGateway } from "../support/mock-gateway.js";

const cluster = await TestCluster.start();
after(() => cluster.stop());
const { genesis } = cluster;
const gatewayUrl = cluster.getNode("storage-0").http_url;
const [key, module] = [SecretKey.generate(), await readModule("counter")];
const oldClient = await Client.connect({ genesis, timeoutMs: 90_000 });
const spawnCounter = async () => (await oldClient.spawnProcess(key, module)).process;

async function sendMessages(client: Client, process: string, count: number): Promise<void> {
  for (let index = 0; index < count; index++) await client.settleMessage(key, process, "");
}

async function fetchResultProof(process: string, slot: number): Promise<string> {
  const query = `from=${slot}&to=${slot}`;
  const response = await fetch(`${gatewayUrl}/v1/processes/${process}/results?${query}`);
  return ((await response.json()) as { results_proof: string }).results_proof;
}

/** Returns the last position of `process`, and the next outcome of two subscriptions at it. */
async function followProcess(process: string) {
  const streams = [oldClient.subscribeResults(process), oldClient.subscribeLog(process)];
  const outcomes = [];
  for (const stream of streams) {
    for (const slot of [1n, 2n, 3n]) assert.equal((await stream.next()).value?.slot, slot);
    outcomes.push(stream.next().catch((error: unknown) => error));
  }
  return { process, outcomes, cursor: formatCursor(await oldClient.readState(process)) };
}

const [longer, equal, shorter] = [await spawnCounter(), await spawnCounter(), await spawnCounter()];
const keptCursor = await oldClient.readState(longer);
const restoreNetwork = await cluster.backUp();
const followers: Awaited<ReturnType<typeof followProcess>>[] = [];
for (const process of [longer, equal, shorter, await spawnCounter()]) {
  await sendMessages(oldClient, process, 2);
  followers.push(await followProcess(process));
}
const lostProof = await fetchResultProof(longer, 3);
const staleClient = await Client.connect({ genesis, timeoutMs: 5000 });
await staleClient.readState(shorter);
await staleClient.readState(equal);
await staleClient.readState(longer);
const lostState = (await (
  await fetch(`${gatewayUrl}/v1/processes/${equal}/state`)
).json()) as Record<string, unknown>;
// After the restore, the first client has as many records as the network, and the last has more.
const uploaders: [Client, Uint8Array][] = [];
for (const name of ["ledger", "stress", "escrow"]) {
  const [uploader, lostModule] = [
    await cluster.connectClient([gatewayUrl]),
    await readModule(name),
  ];
  await uploader.uploadModule(lostModule);
  uploaders.push([uploader, lostModule]);
}
await restoreNetwork();
const client = await cluster.connectClient();
await sendMessages(client, longer, 3);
await sendMessages(client, equal, 2);

const isHistoryChange = (error: unknown) =>
  error instanceof HistoryChangedError && error.message.includes("restored from a backup");

test("every running subscription ends with the cause", async () => {
  for (const outcome of await Promise.all(followers.flatMap(({ outcomes }) => outcomes)))
    assert(isHistoryChange(outcome), String(outcome));
});

test("every read after a lost cursor is refused", async () => {
  for (const { process, cursor: after } of followers) {
    await assert.rejects(client.readLog(process, { after }), isHistoryChange);
    await assert.rejects(client.readResults(process, { after }), isHistoryChange);
    await assert.rejects(client.subscribeLog(process, { after }).next(), isHistoryChange);
    await assert.rejects(client.subscribeResults(process, { after }).next(), isHistoryChange);
  }
});

test("a cursor that the backup holds resumes, and so does a slot", async () => {
  for (const start of [{ after: keptCursor }, { after: formatCursor(keptCursor) }, { from: 2n }]) {
    const slots = [];
    for await (const { slot } of client.subscribeResults(longer, { ...start, to: 4n }))
      slots.push(slot);
    assert.deepEqual(slots, [2n, 3n, 4n]);
    assert.equal((await client.readLog(longer, start)).entries[0]?.slot, 2n);
    assert.equal((await client.readResults(longer, start))[0]?.slot, 2n);
  }
  await assert.rejects(client.readLog(longer, { after: "2" }), InvalidInputError);
  await assert.rejects(client.readLog(longer, { after: keptCursor, from: 2n }), InvalidInputError);
});

test("a client that has seen lost slots names the cause once, and then reads on", async () => {
  await assert.rejects(staleClient.readState(shorter), isHistoryChange);
  assert.equal((await staleClient.readState(shorter)).slot, 1n);
});

test("a client that has seen lost slots notices it although the log is longer again", async () => {
  await assert.rejects(staleClient.readState(longer), isHistoryChange);
  assert.equal((await staleClient.readState(longer)).slot, 4n);
});

test("a gateway cannot splice two histories, between pages or within one", async (context) => {
  const [second] = await client.readResults(longer, { from: 2n, to: 2n });
  const joinProofs = (...proofs: string[]) =>
    encodeBase64(
      encode(
        resultsCodec,
        proofs.flatMap((proof) => decode(resultsCodec, decodeBase64(proof))),
      ),
    );
  for (const [after, proof] of [
    [second, lostProof],
    [keptCursor, joinProofs(await fetchResultProof(longer, 2), lostProof)],
  ] as const) {
    const url = await startMockGateway(context, async (request) => {
      const response = await forwardRequest(request, gatewayUrl);
      if (request.url?.includes("/results")) response.json.results_proof = proof;
      return response;
    });
    const deceived = await cluster.connectClient([url]);
    await assert.rejects(deceived.readResults(longer, { after }), VerificationError);
  }
});

test("an answer about a lost slot is refused", async (context) => {
  const url = await startMockGateway(context, async (request) => {
    const response = await forwardRequest(request, gatewayUrl);
    return request.url?.includes("/state") ? { status: 200, json: lostState } : response;
  });
  const deceived = await cluster.connectClient([url]);
  assert.equal((await deceived.readLog(equal)).entries.length, 3);
  await assert.rejects(deceived.readState(equal), VerificationError);
});

test("a client that has verified a lost slot refuses the state of its replacement", async () => {
  await assert.rejects(staleClient.readState(equal), HistoryChangedError);
});

test("a client whose registry has lost records reports no upload", async () => {
  for (const [uploader, lostModule] of uploaders)
    await assert.rejects(uploader.uploadModule(lostModule), /restored from a backup/);
});

test("a client whose registry has lost records gives no verdict", async () => {
  const { messageId } = await client.sendMessage(key, longer, "x");
  const isNoVerdict = (error: unknown) =>
    error instanceof UnavailableError && error.message.includes("restored from a backup");
  for (const [uploader] of uploaders) {
    await assert.rejects(verifyProcess(uploader, longer), isNoVerdict);
    await assert.rejects(verifyCascade(uploader, messageId), isNoVerdict);
  }
});

test("a slot that a second restore loses is noticed without a read between the two", async () => {
  const sender = await cluster.connectClient();
  const { process } = await sender.spawnProcess(key, module);
  const restoreAgain = await cluster.backUp();
  await restoreAgain();
  const restoreLast = await cluster.backUp();
  await sendMessages(sender, process, 1);
  await restoreLast();
  await sendMessages(await cluster.connectClient(), process, 3);
  await assert.rejects(sender.readState(process), isHistoryChange);
});
