import assert from "node:assert/strict";
import { after, test } from "node:test";
import { type Client, getShard, InvalidInputError, SecretKey, verifyProcess } from "@veract/sdk";
import { decodeField } from "../../src/client/gateway.js";
import { encodeBase64 } from "../../src/protocol/bytes.js";
import { encode } from "../../src/protocol/codec.js";
import { feedPagesCodec } from "../../src/protocol/feed-page.js";
import { hashObject } from "../../src/protocol/hash.js";
import { TestCluster } from "../support/cluster.js";
import { readModule } from "../support/fixtures.js";
import { forwardRequest, startMockGateway } from "../support/mock-gateway.js";

const cluster = await TestCluster.start(["--schedulers", "2", "--compute", "5", "--storage", "3"]);
after(() => cluster.stop());
const [key, module] = [SecretKey.generate(), await readModule("stress")];
const client = await cluster.connectClient();
const { process: oldProcess } = await client.spawnProcess(key, module);

async function readFeed(reader: Client, after?: string) {
  const items = [];
  for await (const item of reader.readProcessFeed({ owner: key.publicKey, after }))
    items.push(item);
  return items;
}

const oldCursor = (await readFeed(client)).at(-1)?.cursor;
const { laneCount, shardCount } = client.registry.parameters;
const connectClient = () => cluster.connectClient();
// Their registries are recent, and lack the added lane.
const [sender, reader, feedReader, cursorReader, relayer] = await Promise.all([
  connectClient(),
  connectClient(),
  connectClient(),
  connectClient(),
  connectClient(),
]);
const addition = ["--count", "1", "--shards-per-lane", "2", "--committee-size", "5"];
assert.equal((await cluster.runCommand("network", "add-lanes", ...addition)).exitCode, 0);
const { process: addedProcess } = await client.spawnProcess(key, module, { committeeSize: 5 });

test("feeds and cursors from before include the added lane", async () => {
  const items = await readFeed(feedReader, oldCursor);
  assert.deepEqual(
    items.map(({ process, signers }) => [process, signers.length >= 3]),
    [[addedProcess, true]],
  );
  assert.deepEqual(await readFeed(cursorReader, items[0]?.cursor), []);
});

test("a gateway cannot hide the added lane from a feed", async (context) => {
  const honestUrl = cluster.getNode("storage-0").http_url;
  const url = await startMockGateway(context, async (request) => {
    const { status, json } = await forwardRequest(request, honestUrl);
    if (request.url?.startsWith("/v1/registry")) json.proof = null;
    if (request.url?.startsWith("/v1/results") && status === 200) {
      const pages = decodeField(feedPagesCodec, json).filter(({ statements }) =>
        statements.every(({ statement }) => statement.query.shard < shardCount),
      );
      json.proof = encodeBase64(encode(feedPagesCodec, pages));
      json.heights = (json.heights as number[]).slice(0, laneCount);
    }
    return { status, json };
  });
  const items = await readFeed(await cluster.connectClient([url, honestUrl]));
  assert(items.some(({ process }) => process === addedProcess));
});

test("clients from before reach a process of the added lane", async () => {
  assert.equal(sender.registry.parameters.shardCount, shardCount);
  assert.equal((await sender.sendMessage(key, addedProcess, "echo")).slot, 2n);
  assert.equal((await reader.readState(addedProcess)).slot, 2n);
  const cascade = await relayer.settleMessage(key, oldProcess, `send ${addedProcess} echo`);
  assert.equal(cascade.messages.length, 2);
});

test("a spawn can ask for the larger committee", async () => {
  assert.equal(client.registry.getLane(getShard(addedProcess)), laneCount);
  await assert.rejects(client.spawnProcess(key, module, { committeeSize: 7 }), InvalidInputError);
  await client.pause(key, { kind: "owner", owner: key.publicKey });
  await client.resume(key, { kind: "owner", owner: key.publicKey });
});

test("processes of both lanes replay, with children that have spread", async () => {
  const commands = Array<string>(8)
    .fill(`spawn ${hashObject(module)} inherit echo`)
    .join(";");
  const listChildShards = async (parent: string) => {
    const { messages } = await client.settleMessage(key, parent, commands);
    assert.equal((await verifyProcess(client, parent)).level, "full");
    return new Set(messages.slice(1).map(({ process }) => getShard(process)));
  };
  assert((await listChildShards(oldProcess)).size > 1);
  assert.deepEqual(await listChildShards(addedProcess), new Set([getShard(addedProcess)]));
});
