import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { get } from "node:http";
import { join } from "node:path";
import { after, test, type TestContext } from "node:test";
import {
  Client,
  decodeBase64,
  type FeedOptions,
  HistoryChangedError,
  InvalidInputError,
  SecretKey,
  signSpawn,
  UnavailableError,
  VerificationError,
} from "@veract/sdk";
import { encodeBase64 } from "../../src/protocol/bytes.js";
import { decode, encode } from "../../src/protocol/codec.js";
import {
  type FeedPage,
  feedPagesCodec,
  type FeedRow,
  feedRowsCodec,
  hashPageStatement,
} from "../../src/protocol/feed-page.js";
import { hashObject } from "../../src/protocol/hash.js";
import { getLast } from "../support/alterations.js";
import { TestCluster } from "../support/cluster.js";
import { readModule } from "../support/fixtures.js";
import {
  forwardRequest,
  type MockResponse,
  startMockGateway,
  startServer,
} from "../support/mock-gateway.js";

const cluster = await TestCluster.start();
after(() => cluster.stop());
const honestUrl = cluster.getNode("storage-0").http_url;
const honestClient = await cluster.connectClient([honestUrl]);
const [key, module] = [SecretKey.generate(), await readModule("stress")];
const owner = key.publicKey;
const { process } = await honestClient.spawnProcess(key, module);
for (const command of ["event paid a", "event other b", "trap c"])
  await honestClient.sendMessage(key, process, command);

async function readFeed(client: Client, options: FeedOptions = {}) {
  const items = [];
  for await (const item of client.readProcessFeed({ owner, ...options }))
    items.push({ slot: item.slot, module: item.module, cursor: item.cursor });
  return items;
}
const expected = await readFeed(honestClient);

test("items name their module, are filtered, and have the command line's cursors", async () => {
  assert.deepEqual(
    expected.map(({ slot, module }) => [slot, module]),
    [1n, 2n, 3n, 4n].map((slot) => [slot, hashObject(module)]),
  );
  const listSlots = async (options: FeedOptions) =>
    (await readFeed(honestClient, options)).map(({ slot }) => slot);
  assert.deepEqual(await listSlots({ tags: ["paid", "other"] }), [2n, 3n]);
  assert.deepEqual(await listSlots({ failed: true }), [4n]);
  const cursor = expected[2]?.cursor ?? "";
  const { stdout } = await cluster.runCommand("results", "--owner", owner, "--after", cursor);
  const line = JSON.parse(stdout) as { slot: number; cursor: string };
  assert.deepEqual([line.slot, await listSlots({ after: line.cursor })], [4, []]);
});

test("a malformed, foreign or lost cursor names the cause", async () => {
  const { cursor } = getLast(expected);
  for (const [options, message] of [
    [{ after: cursor.slice(0, -1) }, /truncated/],
    [{ after: `1-${"0".repeat(64)}` }, /of one process/],
    [{ after: cursor.replace(/\.\w{8}(\w{16})$/, ".00000000$1") }, /another network/],
    [{ after: cursor, owner: "11".repeat(32) }, /another owner/],
  ] as const) {
    await assert.rejects(readFeed(honestClient, options), {
      name: InvalidInputError.name,
      message,
    });
  }
  const otherHistory = cursor.replace(/-\w{13}-/, "-1-");
  await assert.rejects(readFeed(honestClient, { after: otherHistory }), HistoryChangedError);
});

interface Lie {
  alterQuery?: (query: URLSearchParams) => void;
  alterPages?: (pages: FeedPage[]) => FeedPage[];
}

const hasRows = ({ rows }: FeedPage) => rows.length > 4;
const getLane = ({ statements }: FeedPage) =>
  getLast(statements).statement.query.shard % honestClient.registry.parameters.laneCount;
const processLane = parseInt(process.slice(0, 4), 16) % honestClient.registry.parameters.laneCount;

/** Changes the rows, and with `isRehashed` the hash in each statement too. */
function defineRowLie(alter: (rows: FeedRow[]) => FeedRow[], isRehashed: boolean): Lie {
  const alterPage = (page: FeedPage) => {
    page.rows = encode(feedRowsCodec, alter(decode(feedRowsCodec, page.rows)));
    for (const { statement } of page.statements) {
      if (isRehashed && statement.outcome.kind === "rows")
        statement.outcome.hash = hashObject(page.rows);
    }
    return page;
  };
  return { alterPages: (pages) => pages.map((page) => (hasRows(page) ? alterPage(page) : page)) };
}

const ROW_LIES: Record<string, (rows: FeedRow[]) => FeedRow[]> = {
  omits: (rows) => rows.slice(1),
  repeats: (rows) => [...rows, getLast(rows)],
  invents: (rows) => [...rows, { ...getLast(rows), result: { ...getLast(rows).result, slot: 9n } }],
};
const LIES: Record<string, Lie> = {
  ...Object.fromEntries(
    Object.entries(ROW_LIES).flatMap(([name, alter]) => [
      [`${name} a row`, defineRowLie(alter, false)],
      [`${name} a row and alters the hash`, defineRowLie(alter, true)],
    ]),
  ),
  "omits the page of a shard": { alterPages: (pages) => pages.filter((page) => !hasRows(page)) },
  "omits a lane": { alterPages: (pages) => pages.filter((page) => getLane(page) !== processLane) },
  "repeats a page": { alterPages: (pages) => [...pages, ...pages.filter(hasRows)] },
  "passes on one unit's word": {
    alterPages: (pages) =>
      pages.map(({ rows, statements }) => ({
        rows,
        statements: statements.map(() => getLast(statements)),
      })),
  },
  "replays an earlier response": { alterQuery: (query) => query.set("nonce", "1") },
  "narrows the filter": { alterQuery: (query) => query.set("tags", '["paid"]') },
  "skips ahead": { alterQuery: (query) => query.set("after", getLast(expected).cursor) },
};

for (const [name, { alterQuery, alterPages = (pages: FeedPage[]) => pages }] of Object.entries(
  LIES,
)) {
  test(`a gateway that ${name} is detected and replaced`, async (context) => {
    const dishonestUrl = await startMockGateway(context, async (request) => {
      const url = new URL(request.url ?? "", honestUrl);
      if (url.pathname !== "/v1/results") return forwardRequest(request, honestUrl);
      alterQuery?.(url.searchParams);
      const { status, json } = await forwardRequest(request, honestUrl, url.pathname + url.search);
      const pages = alterPages(decode(feedPagesCodec, decodeBase64(String(json.proof))));
      const proof = encodeBase64(encode(feedPagesCodec, pages));
      return { status, json: { ...json, proof, at_end: true, heights: [] } };
    });
    const { genesis } = cluster;
    const client = await Client.connect({ genesis, gatewayUrls: [dishonestUrl], timeoutMs: 2000 });
    await assert.rejects(
      readFeed(client),
      (error) => error instanceof VerificationError || error instanceof UnavailableError,
    );
    const items = await readFeed(await cluster.connectClient([dishonestUrl, honestUrl]));
    assert.deepEqual(
      items.map(({ slot }) => slot),
      expected.map(({ slot }) => slot),
    );
  });
}

/** Starts a gateway that passes the responses to feed requests through `alter`. */
function startFeedGateway(
  context: TestContext,
  alter: (json: MockResponse["json"]) => Promise<MockResponse["json"]>,
) {
  return startMockGateway(context, async (request) => {
    const { status, json } = await forwardRequest(request, honestUrl);
    return { status, json: request.url?.startsWith("/v1/results") ? await alter(json) : json };
  });
}

test("a unit without a committee membership does not lower the end of a backfill", async (context) => {
  const { registry } = honestClient;
  const units = registry.nodes.filter(({ role }) => role === "compute");
  const rows = encode(feedRowsCodec, []);
  // Honest units sign this if the gateway asks for an empty range.
  const signEmptyPage = async ({ statements }: FeedPage) => {
    const { query, certifiedHeight } = getLast(statements).statement;
    const outcome = {
      kind: "rows",
      end: query.after,
      lastTime: 0n,
      hash: hashObject(rows),
    } as const;
    const members = registry.getCommittee(query.shard);
    const signPage = async ({ id, name }: (typeof units)[number]) => {
      const statement = {
        query,
        outcome,
        certifiedHeight: members.includes(id) ? certifiedHeight : 0n,
      };
      const keyFile = await readFile(join(cluster.directory, "nodes", name, "node.key"), "utf8");
      const signature = await SecretKey.fromSeed(
        /secret_key = "(\w+)"/.exec(keyFile)?.[1] ?? "",
      ).signDigest(registry.networkId, hashPageStatement(statement));
      return { signer: id, statement, signature };
    };
    return { rows, statements: await Promise.all(units.map(signPage)) };
  };
  const url = await startFeedGateway(context, async (json) => {
    const pages = await Promise.all(
      decode(feedPagesCodec, decodeBase64(String(json.proof))).map(signEmptyPage),
    );
    return { ...json, proof: encodeBase64(encode(feedPagesCodec, pages)), heights: [] };
  });
  assert.equal(
    (await readFeed(await cluster.connectClient([url, honestUrl]))).length,
    expected.length,
  );
});

test("a backfill ends after a gateway has claimed a height that does not exist", async (context) => {
  const url = await startFeedGateway(context, (json) =>
    Promise.resolve({ ...json, heights: [1e12] }),
  );
  const signal = AbortSignal.timeout(60_000);
  const items = await readFeed(await cluster.connectClient([url, honestUrl]), { signal });
  assert.deepEqual([items.length, signal.aborted], [expected.length, false]);
});

test("a backfill of a busy lane ends although a gateway claims a distant height", async (context) => {
  const [otherKey, signal] = [SecretKey.generate(), AbortSignal.timeout(60_000)];
  const { process: busy } = await honestClient.spawnProcess(otherKey, module, { shard: 0 });
  const url = await startMockGateway(context, async (request) => {
    if (!request.url?.startsWith("/v1/results")) return forwardRequest(request, honestUrl);
    await honestClient.sendMessage(otherKey, busy, "");
    const { status, json } = await forwardRequest(request, honestUrl);
    return { status, json: { ...json, heights: (json.heights as number[]).with(0, 2 ** 50) } };
  });
  const items = await readFeed(await cluster.connectClient([url, honestUrl]), { signal });
  assert.deepEqual([items.length, signal.aborted], [expected.length, false]);
});

test("a subscription leaves a gateway that sends only comments", async (context) => {
  const url = await startServer(context, (request, response) => {
    if (request.url?.includes("/events")) {
      const timer = setInterval(() => response.write(":\n\n"), 50);
      response.on("close", () => clearInterval(timer));
    } else {
      void forwardRequest(request, honestUrl).then(({ json }) =>
        response.end(JSON.stringify(json)),
      );
    }
  });
  const client = await cluster.connectClient([url, honestUrl]);
  const entries = client.subscribeLog(process, { signal: AbortSignal.timeout(60_000) });
  assert.equal((await entries.next()).value?.slot, 1n);
  await entries.return();
});

test("a slot from any log or feed makes an earlier answer stale", async (context) => {
  const url = await startServer(context, ({ url = "" }, response) => {
    const request = get(honestUrl + url.replace(/\/state.*/, "/state?slot=1"), (source) =>
      source.pipe(response.writeHead(source.statusCode ?? 502, source.headers)),
    );
    request.on("error", () => response.destroy());
    response.on("close", () => request.destroy());
  });
  const readFirst = async (items: AsyncIterable<unknown>) => {
    for await (const item of items) return item;
    return undefined;
  };
  const reads: ((client: Client) => Promise<unknown>)[] = [
    (client) => client.readLog(process),
    (client) => client.readResults(process),
    (client) => readFirst(client.subscribeLog(process, { from: 2n })),
    (client) => readFirst(client.subscribeResults(process, { from: 2n })),
    readFeed,
  ];
  for (const read of reads) {
    const client = await Client.connect({
      genesis: cluster.genesis,
      gatewayUrls: [url],
      timeoutMs: 3000,
    });
    assert.equal((await client.readState(process)).slot, 1n);
    await read(client);
    await assert.rejects(client.readState(process), /precedes the known slot/);
  }
});

test("a subscription from slot 0 is refused", async () => {
  const options = { from: 0n, signal: AbortSignal.timeout(10_000) };
  await assert.rejects(honestClient.subscribeLog(process, options).next(), InvalidInputError);
  await assert.rejects(honestClient.subscribeResults(process, options).next(), InvalidInputError);
});

test("a gateway's time that is not a number is ignored", async (context) => {
  const url = await startMockGateway(context, async (request) => {
    const { status, json } = await forwardRequest(request, honestUrl);
    return { status, json: { ...json, time: { toString: 0 } } };
  });
  assert.equal((await readFeed(await cluster.connectClient([url]))).length, expected.length);
});

test("a subscription fails if its stream is refused for the whole timeout", async (context) => {
  const url = await startMockGateway(context, async (request) =>
    request.url?.includes("/events")
      ? { status: 503, json: { error: "too many subscriptions" } }
      : forwardRequest(request, honestUrl),
  );
  const { genesis } = cluster;
  const client = await Client.connect({ genesis, gatewayUrls: [url], timeoutMs: 5000 });
  const options = { signal: AbortSignal.timeout(60_000) };
  await Promise.all(
    [client.subscribeLog(process, options), client.subscribeResults(process, options)].map(
      (items) =>
        assert.rejects(items.next(), {
          name: UnavailableError.name,
          message: /too many subscriptions/,
        }),
    ),
  );
});

test("a feed with a large result in each of many shards is read", async (context) => {
  const shardCount = 104;
  const layout = "--schedulers 1 --compute 3 --storage 1";
  const wideCluster = await TestCluster.startWithShards(shardCount, layout.split(" "));
  context.after(() => wideCluster.stop());
  const { genesis } = wideCluster;
  const gatewayUrls = [wideCluster.getNode("scheduler-0").http_url];
  const reader = await Client.connect({ genesis, gatewayUrls, timeoutMs: 180_000 });
  const moduleHash = await reader.uploadModule(module, key);
  const payload = `echo ${"x".repeat(1_040_000)}`;
  const processes = [];
  for (let firstShard = 0; firstShard < shardCount; firstShard += 8) {
    const spawnProcess = async (_: unknown, index: number) =>
      (await reader.spawnProcess(key, moduleHash, { shard: firstShard + index, payload })).process;
    processes.push(...(await Promise.all(Array.from({ length: 8 }, spawnProcess))));
  }
  const actual = [];
  for await (const item of reader.readProcessFeed({ owner })) actual.push(item.process);
  assert.deepEqual(actual.sort(), processes.sort());
});

test("an idle stream between two failures does not end a subscription", async (context) => {
  const timeoutMs = 5000;
  let streamCount = 0;
  const url = await startServer(context, ({ url = "" }, response) => {
    const streamNumber = url.includes("/events") ? ++streamCount : 0;
    if (streamNumber === 1) return void response.writeHead(503).end();
    if (streamNumber === 2) {
      response.write(":\n\n");
      return void setTimeout(() => response.end("data: {}\n\n"), timeoutMs);
    }
    const request = get(honestUrl + url, (source) =>
      source.pipe(response.writeHead(source.statusCode ?? 502, source.headers)),
    );
    request.on("error", () => response.destroy());
    response.on("close", () => request.destroy());
  });
  const client = await Client.connect({ genesis: cluster.genesis, gatewayUrls: [url], timeoutMs });
  const entries = client.subscribeLog(process, { signal: AbortSignal.timeout(60_000) });
  assert.deepEqual([(await entries.next()).value?.slot, streamCount], [1n, 3]);
  await entries.return();
});

test("the slots before a spawn come with it, once from any cursor", async () => {
  const ownerKey = SecretKey.generate();
  const options = { owner: ownerKey.publicKey };
  const sender = (await honestClient.spawnProcess(SecretKey.generate(), module)).process;
  const spawn = await signSpawn(honestClient.registry, ownerKey, hashObject(module));
  for (const text of ["a", "b"])
    await honestClient.settleMessage(ownerKey, sender, `send ${spawn.target} echo ${text}`);
  const fetchPage = async (cursor = "") => {
    const query = `owner=${options.owner}${cursor && `&after=${cursor}`}`;
    const response = await fetch(`${honestUrl}/v1/results?${query}`);
    return (await response.json()) as {
      results: { slot: number }[];
      cursor: string;
      at_end: boolean;
    };
  };
  const readOverHttp = async (cursor?: string) => {
    const slots = [];
    for (;;) {
      const page = await fetchPage(cursor);
      slots.push(...page.results.map(({ slot }) => BigInt(slot)));
      cursor = page.cursor;
      if (page.at_end) return { slots, cursor };
    }
  };
  const beforeSpawn = await readOverHttp();
  assert.deepEqual(beforeSpawn.slots, []);
  await honestClient.settleSigned(spawn);

  const items = await readFeed(honestClient, options);
  const cursors = [beforeSpawn.cursor, ...items.map(({ cursor }) => cursor)];
  for (const [index, after] of cursors.entries()) {
    const slots = [1n, 2n, 3n].slice(index);
    const resumed = await readFeed(honestClient, { ...options, after });
    assert.deepEqual(
      [resumed.map(({ slot }) => slot), (await readOverHttp(after)).slots],
      [slots, slots],
    );
  }
});
