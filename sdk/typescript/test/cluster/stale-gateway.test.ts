/**
 * Every call beside a gateway that answers from an old state, and an honest one. Each gives the true
 * answer, or a prefix that names its end.
 */

import assert from "node:assert/strict";
import { after, test, type TestContext } from "node:test";
import {
  Client,
  IncompatibleUpgradeError,
  InvalidInputError,
  readEntries,
  SecretKey,
} from "@veract/sdk";
import { decodeField } from "../../src/client/gateway.js";
import { encode } from "../../src/protocol/codec.js";
import { processListsCodec } from "../../src/protocol/report.js";
import { TestCluster } from "../support/cluster.js";
import { readModule } from "../support/fixtures.js";
import { forwardRequest, startMockGateway } from "../support/mock-gateway.js";

const cluster = await TestCluster.start();
after(() => cluster.stop());
const honestUrl = cluster.getNode("storage-0").http_url;
const honestClient = await cluster.connectClient([honestUrl]);
const [key, stress, ledger] = [
  SecretKey.generate(),
  await readModule("stress"),
  await readModule("ledger"),
];
const owner = key.publicKey;
const spawnProcess = async (signer = key) =>
  (await honestClient.spawnProcess(signer, stress, { controller: signer.publicKey })).process;
const [process, retired] = [await spawnProcess(), await spawnProcess()];
const oldRegistry = (await (
  await fetch(`${honestUrl}/v1/registry?after_version=0`)
).json()) as object;
await honestClient.retireProcess(key, retired);
const { messageId, slot, logHash } = await honestClient.sendMessage(key, process, "echo new");
const ledgerHash = await honestClient.uploadModule(ledger);

/** Knows only slot 1 of each log, no list and an old registry. It forwards what it cannot forge. */
function startStaleGateway(context: TestContext): Promise<string> {
  return startMockGateway(context, async (request) => {
    const url = new URL(request.url ?? "", honestUrl);
    const route = url.pathname.split("/").at(-1) ?? "";
    if (route === "registry")
      return { status: 200, json: { ...oldRegistry, time: Date.now() * 1000 } };
    if (route === "search") return { status: 200, json: { processes: [], next: null } };
    if (["state", "code", "query", "dry-run"].includes(route) && !url.searchParams.has("slot"))
      url.searchParams.set("slot", "1");
    const isPage = ["log", "results"].includes(route) && url.pathname.includes("/processes/");
    if (isPage && (url.searchParams.get("from") ?? "1") !== "1") {
      url.searchParams.set("from", "1000");
      url.searchParams.delete("to");
    } else if (isPage) url.searchParams.set("to", "1");
    return forwardRequest(request, honestUrl, url.pathname + url.search);
  });
}

async function collectItems<T>(items: AsyncIterable<T>): Promise<T[]> {
  const collected = [];
  for await (const item of items) collected.push(item);
  return collected;
}

function addInterface(module: Uint8Array, messageType: string): Uint8Array {
  const name = "veract:interface";
  const section = Buffer.from(`${name}{"version":1,"message":"${messageType}"}`);
  return Uint8Array.from([...module, 0, section.length + 1, name.length, ...section]);
}

/** Transfers a new owner of one process, and returns how many processes the call has passed on. */
async function countPassedProcesses(client: Client): Promise<number> {
  const [oldKey, newKey] = [SecretKey.generate(), SecretKey.generate()];
  await spawnProcess(oldKey);
  return (await client.transferOwner(oldKey, oldKey.publicKey, newKey)).passed.length;
}

type Row =
  /** It must equal what the honest gateway gives. */
  | { complete: (client: Client) => Promise<unknown> }
  /** It returns the slot or version at which the answer ends. */
  | { prefix: (client: Client) => Promise<bigint> }
  | { check: (client: Client) => Promise<unknown> }
  /** A certificate, a hash or a committee's signatures prove the answer, which no later block changes. */
  | "proven"
  /** It claims nothing about the logs, or never ends. */
  | "no claim";

const ROWS: Record<Exclude<keyof Client, "registry">, Row> = {
  refreshRegistry: { prefix: async (client) => (await client.refreshRegistry()).version },
  getCurrentRegistry: {
    complete: async (client) => (await client.getCurrentRegistry()).hasModule(ledgerHash),
  },
  uploadModule: { complete: (client) => client.uploadModule(ledger) },
  spawnProcess: {
    check: (client) =>
      assert.rejects(client.spawnProcess(key, stress, { controller: retired }), InvalidInputError),
  },
  setController: {
    check: (client) =>
      assert.rejects(client.setController(key, process, retired), InvalidInputError),
  },
  upgradeProcess: {
    check: async (client) => {
      const signer = SecretKey.generate();
      const upgraded = await spawnProcess(signer);
      await honestClient.upgradeProcess(signer, upgraded, addInterface(stress, "u64"));
      const upgrade = client.upgradeProcess(signer, upgraded, addInterface(stress, "i64"));
      await assert.rejects(upgrade, IncompatibleUpgradeError);
    },
  },
  transferOwner: { complete: countPassedProcesses },
  checkCursor: { complete: (client) => client.checkCursor(process, { slot, logHash }) },
  readLog: { prefix: async (client) => (await client.readLog(process)).lastSlot },
  readResults: {
    complete: async (client) =>
      (await client.readResults(process, { from: slot })).map(({ messageId }) => messageId),
  },
  readProcessFeed: {
    complete: async (client) => (await collectItems(client.readProcessFeed({ owner }))).length,
  },
  findProcesses: { complete: (client) => collectItems(client.findProcesses({ owner })) },
  readCode: { complete: async (client) => (await client.readCode(retired)).isRetired },
  readState: { prefix: async (client) => (await client.readState(process)).slot },
  runQuery: { prefix: async (client) => (await client.runQuery(process, "")).slot },
  dryRunMessage: {
    prefix: async (client) => (await client.dryRunMessage(owner, process, "")).slot,
  },
  findMessage: { complete: async (client) => (await client.findMessage(messageId)).slot },
  readCascade: { complete: async (client) => (await client.readCascade(messageId)).isSettled },
  pause: "proven",
  resume: "proven",
  changePolicy: "proven",
  retireProcess: "proven",
  sendMessage: "proven",
  settleMessage: "proven",
  submitSigned: "proven",
  settleSigned: "proven",
  submitBatch: "proven",
  downloadModule: "proven",
  downloadFraudProof: "proven",
  downloadBundle: "proven",
  downloadAnswer: "proven",
  downloadCascadeBundle: "proven",
  fetchVerifiedBundle: "proven",
  subscribeLog: "no claim",
  subscribeResults: "no claim",
  getNetworkTime: "no claim",
  readHealth: "no claim",
  fetchUnverified: "no claim",
};

test("every method of the client has a row", () => {
  const names = [...Object.keys(ROWS), "constructor", "registry"];
  assert.deepEqual(Object.getOwnPropertyNames(Client.prototype).sort(), names.sort());
});

for (const [name, row] of Object.entries(ROWS)) {
  if (typeof row === "string") continue;
  test(`${name} is not wrong beside a stale gateway`, async (context) => {
    const client = await cluster.connectClient([await startStaleGateway(context), honestUrl]);
    if ("check" in row) await row.check(client);
    else if ("prefix" in row) assert((await row.prefix(client)) >= 1n);
    else assert.deepEqual(await row.complete(client), await row.complete(honestClient));
  });
}

test("readEntries does not end at a stale gateway's last slot", async (context) => {
  const client = await cluster.connectClient([await startStaleGateway(context), honestUrl]);
  assert.equal((await readEntries(client, process, 1n, slot + 9n)).at(-1)?.messageId, messageId);
});

test("the only gateway cannot omit a process from a list", async (context) => {
  const newKey = SecretKey.generate();
  const query = { owner: newKey.publicKey, proof_only: "true" };
  const fetchLists = async (parameters: Record<string, string>) => {
    const url = `${honestUrl}/v1/processes/search?${new URLSearchParams(parameters)}`;
    return decodeField(processListsCodec, await (await fetch(url)).json());
  };
  const oldLists = await fetchLists(query);
  const spawned = await spawnProcess(newKey);
  const lists = await fetchLists(query);
  const answers = {
    "an old list": oldLists,
    "no list": [],
    "another owner's list": await fetchLists({ ...query, owner: "00".repeat(32) }),
    "no list of its shard": lists.filter(({ statement }) => statement.processes.length === 0),
    "an altered list": lists.map((list) => ({
      ...list,
      statement: { ...list.statement, processes: [] },
    })),
  };
  const listProcesses = async (answer: typeof lists) => {
    const proof = Buffer.from(encode(processListsCodec, answer)).toString("base64");
    const url = await startMockGateway(context, (request) =>
      request.url?.startsWith("/v1/processes/search")
        ? Promise.resolve({ status: 200, json: { proof } })
        : forwardRequest(request, honestUrl),
    );
    const client = await Client.connect({
      genesis: honestClient.registry.genesis,
      gatewayUrls: [url],
      timeoutMs: 5000,
    });
    return collectItems(client.findProcesses({ owner: newKey.publicKey }));
  };
  assert.deepEqual(await listProcesses(lists), [spawned]);
  const checkAnswer = ([name, answer]: [string, typeof lists]) =>
    assert.rejects(listProcesses(answer), /list|signature/, name);
  await Promise.all(Object.entries(answers).map(checkAnswer));
});

test("a transfer fails if its only gateway omits a process", async (context) => {
  const { genesis } = honestClient.registry;
  const url = await startMockGateway(context, (request) =>
    request.url?.startsWith("/v1/processes/search")
      ? Promise.resolve({ status: 200, json: { processes: [], next: null, proof: "AAAAAA==" } })
      : forwardRequest(request, honestUrl),
  );
  const client = await Client.connect({ genesis, gatewayUrls: [url], timeoutMs: 10_000 });
  await assert.rejects(countPassedProcesses(client), /no list of processes/);
});
