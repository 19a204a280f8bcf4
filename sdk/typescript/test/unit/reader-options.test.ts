/** The slots and the abort signal that a reader is given. No gateway answers. */

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Client, InvalidInputError, parseGenesis, verifyProcess } from "../../src/index.js";
import { readJson } from "../support/fixtures.js";
import { startServer } from "../support/mock-gateway.js";

const PROCESS = "00".repeat(24);
const CURSOR = `3-${"00".repeat(32)}`;
const vectors = readJson("docs/spec/vectors/proof-files-starts.json") as { genesis: unknown };
const genesis = parseGenesis(JSON.stringify(vectors.genesis));

async function connectToSilentGateway(
  context: TestContext,
  timeoutMs: number,
  onRequest = () => {},
): Promise<Client> {
  const gatewayUrls = [await startServer(context, onRequest)];
  return Client.create({ genesis, gatewayUrls, timeoutMs });
}

test("a slot that is no bigint is invalid input", async (context) => {
  const client = await connectToSilentGateway(context, 100);
  const slot = 3 as unknown as bigint;
  for (const startRead of [
    () => verifyProcess(client, PROCESS, { slot }),
    () => client.readState(PROCESS, { slot }),
    () => client.runQuery(PROCESS, "", { slot }),
    () => client.readLog(PROCESS, { from: slot }),
    () => client.readResults(PROCESS, { to: slot }),
    () => client.subscribeLog(PROCESS, { from: slot }).next(),
    () => client.subscribeResults(PROCESS, { to: slot }).next(),
  ])
    await assert.rejects(startRead, InvalidInputError, String(startRead));
});

const readers: Record<string, (client: Client, signal: AbortSignal) => AsyncGenerator> = {
  subscribeLog: (client, signal) => client.subscribeLog(PROCESS, { signal }),
  "subscribeLog after a cursor": (client, signal) =>
    client.subscribeLog(PROCESS, { after: CURSOR, signal }),
  "subscribeResults at its end": (client, signal) =>
    client.subscribeResults(PROCESS, { after: CURSOR, to: 3n, signal }),
  readProcessFeed: (client, signal) => client.readProcessFeed({ module: "00".repeat(32), signal }),
};
for (const [name, openReader] of Object.entries(readers)) {
  test(`an abort ends ${name} in an outage`, { timeout: 30_000 }, async (context) => {
    const controller = new AbortController();
    const client = await connectToSilentGateway(context, 60_000, () => controller.abort());
    assert.equal((await openReader(client, controller.signal).next()).done, true);
  });
}
