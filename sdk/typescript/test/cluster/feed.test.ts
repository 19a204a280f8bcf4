import assert from "node:assert/strict";
import { after, test } from "node:test";
import {
  Client,
  decodeBase64,
  type FeedOptions,
  HistoryChangedError,
  InvalidInputError,
  SecretKey,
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
} from "../../src/protocol/feed-page.js";
import { hashObject } from "../../src/protocol/hash.js";
import { getLast } from "../support/alterations.js";
import { TestCluster } from "../support/cluster.js";
import { readModule } from "../support/fixtures.js";
import { forwardRequest, startMockGateway } from "../support/mock-gateway.js";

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
