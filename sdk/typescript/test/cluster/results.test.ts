import assert from "node:assert/strict";
import { get } from "node:http";
import { after, test } from "node:test";
import {
  Client,
  decodeText,
  hashObject,
  InvalidInputError,
  type ResultRange,
  type ResultSubscription,
  SecretKey,
} from "@veract/sdk";
import { TestCluster } from "../support/cluster.js";
import { readModule } from "../support/fixtures.js";
import { forwardRequest, startMockGateway, startServer } from "../support/mock-gateway.js";

const cluster = await TestCluster.start();
after(() => cluster.stop());
const client = await cluster.connectClient();
const key = SecretKey.generate();

test("a subscription yields stored and new results once, in order and filtered", async () => {
  const { process } = await client.spawnProcess(key, await readModule("stress"));
  const collectSlots = async (options: ResultSubscription) => {
    const slots = [];
    for await (const { slot } of client.subscribeResults(process, { to: 5n, ...options }))
      slots.push(slot);
    return slots;
  };
  await client.settleMessage(key, process, "event fill first");
  const subscriptions = [{}, { from: 4n }, { tags: ["fill"] }, { failed: true }].map(collectSlots);
  for (const command of ["event fill lost; trap", "event cancel second", "event fill third"])
    await client.sendMessage(key, process, command);
  assert.deepEqual(await Promise.all(subscriptions), [
    [1n, 2n, 3n, 4n, 5n],
    [4n, 5n],
    [2n, 5n],
    [3n],
  ]);

  const results = await client.readResults(process, { from: 5n });
  assert.deepEqual(
    results.map(({ events }) => events.map(({ data }) => decodeText(data))),
    [["third"]],
  );
  assert.deepEqual(await client.readResults(process, { from: 6n }), []);
  await assert.rejects(client.readResults(process, { from: 0n }), InvalidInputError);
});

test("a page of results is filtered, and is empty only after the last match", async () => {
  const { process } = await client.spawnProcess(key, await readModule("stress"));
  await client.settleMessage(key, process, "event paid first");
  // More slots than a page holds precede the next match.
  for (let index = 0; index < 2; index++)
    await client.settleMessage(key, process, "fanout 2500 self echo a");
  await client.settleMessage(key, process, "trap");
  const { entry } = await client.settleMessage(key, process, "event paid second");
  const readSlots = async (range: ResultRange) =>
    (await client.readResults(process, range)).map(({ slot }) => slot);
  assert.deepEqual(await readSlots({ to: 9n, tags: ["paid"] }), [2n]);
  assert.deepEqual(await readSlots({ from: 3n, tags: ["paid", "other"] }), [entry.slot]);
  assert.deepEqual(await readSlots({ failed: true }), [entry.slot - 1n]);
  assert.deepEqual(await readSlots({ to: entry.slot - 2n, failed: true }), []);
  assert.deepEqual(await readSlots({ tags: ["other"] }), []);
});

test("processes are listed by owner and module", async () => {
  const [owner, counter] = [SecretKey.generate(), await readModule("counter")];
  const spawned = [];
  for (const module of [counter, await readModule("stress")])
    spawned.push((await client.spawnProcess(owner, module)).process);
  await client.spawnProcess(key, counter);
  for (const [module, expected] of [
    [undefined, spawned.toSorted()],
    [hashObject(counter), spawned.slice(0, 1)],
  ] as const) {
    const ids = [];
    for await (const id of client.findProcesses({ owner: owner.publicKey, module })) ids.push(id);
    assert.deepEqual(ids, expected);
  }
});

test("the feed of an owner has each slot once, from any cursor", async () => {
  const owner = SecretKey.generate();
  const expected = [];
  for (let index = 0; index < 3; index++) {
    const { process } = await client.spawnProcess(owner, await readModule("counter"));
    await client.sendMessage(owner, process, "");
    expected.push(`${process} 1`, `${process} 2`);
  }
  const readFeed = async (after?: string) => {
    const items = [];
    for await (const item of client.readProcessFeed({ owner: owner.publicKey, after }))
      items.push({ name: `${item.process} ${item.slot}`, cursor: item.cursor });
    return items;
  };
  const items = await readFeed();
  const listNames = (items: { name: string }[]) => items.map(({ name }) => name).sort();
  assert.deepEqual(listNames(items), expected.sort());
  assert.deepEqual(listNames(await readFeed(items[2]?.cursor)), listNames(items.slice(3)));
});

test("a keep-alive comment does not end a subscription", async (context) => {
  const { process } = await client.spawnProcess(key, await readModule("counter"));
  const url = await startServer(context, (request, response) => {
    const forwarded = get(cluster.getNode("storage-0").http_url + (request.url ?? ""), (answer) => {
      response.writeHead(answer.statusCode ?? 500, answer.headers);
      if (request.url?.includes("/events")) response.write(":\n\n");
      answer.on("error", () => undefined).pipe(response);
    });
    response.on("close", () => forwarded.destroy());
  });
  const results = (await cluster.connectClient([url])).subscribeResults(process);
  assert.equal((await results.next()).value?.slot, 1n);
  await results.return();
});

test("a delivery is undecided unless a storage majority confirms the convictions", async (context) => {
  const { process } = await client.spawnProcess(key, await readModule("stress"));
  await client.settleMessage(key, process, "relay 1");
  const url = await startMockGateway(context, (request) =>
    request.url?.startsWith("/v1/reports") && !request.url.includes("process=") && isSilent
      ? Promise.resolve({ status: 503, json: {} })
      : forwardRequest(request, cluster.getNode("storage-0").http_url),
  );
  let isSilent = false;
  const { genesis } = client.registry;
  const reader = await Client.connect({ genesis, gatewayUrls: [url], timeoutMs: 6000 });
  isSilent = true;
  const listMarks = async (source: Client) =>
    (await source.readLog(process)).entries.map(({ isRefuted }) => isRefuted);
  assert.deepEqual(await listMarks(reader), [undefined, undefined, null]);
  assert.deepEqual(await listMarks(client), [undefined, undefined, undefined]);
});
