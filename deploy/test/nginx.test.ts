/** The HTTP API and its streams behind an nginx with default settings. */

import assert from "node:assert/strict";
import { chmod, mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { formatCursor, SecretKey, verifyProcess } from "@veract/sdk";
import { TestCluster } from "../../sdk/typescript/test/support/cluster.js";
import { readModule } from "../../sdk/typescript/test/support/fixtures.js";
import { findFreePort, startServer } from "./servers.js";

/** Below the keep-alive interval, and far below the time to fill a proxy's buffer. */
const EVENT_TIMEOUT_MS = 14_000;
const MAX_SUBSCRIPTION_COUNT = 512;

const cluster = await TestCluster.start();
after(() => cluster.stop());
const directory = await mkdtemp(join(tmpdir(), "veract-nginx-"));
// The workers of a root process run as another user.
await chmod(directory, 0o755);
const proxyUrl = `http://127.0.0.1:${await findFreePort()}`;
const temporaryPaths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(
  (name) => `${name}_temp_path ${name};`,
);
await writeFile(
  join(directory, "nginx.conf"),
  `daemon off; pid nginx.pid; error_log stderr; events {}
  http {
    access_log off; ${temporaryPaths.join(" ")}
    server {
      listen ${new URL(proxyUrl).host};
      location / { proxy_pass ${cluster.getNode("scheduler-0").http_url}; }
    }
  }`,
);
await startServer(
  "nginx",
  ["-p", directory, "-c", "nginx.conf", "-e", "stderr"],
  `${proxyUrl}/ready`,
);
after(() => rm(directory, { recursive: true }));
const [client, key] = [await cluster.connectClient([proxyUrl]), SecretKey.generate()];
const { process } = await client.spawnProcess(key, await readModule("counter"));

async function readUntil(response: Response, expectedText: string): Promise<void> {
  assert(response.body);
  let text = "";
  for await (const chunk of response.body.values({ preventCancel: true })) {
    text += Buffer.from(chunk).toString();
    if (text.includes(expectedText)) return;
  }
  assert.fail(`the stream ended with ${JSON.stringify(text)}, expected ${expectedText}`);
}

test("messages settle and verify through the proxy", async () => {
  const { entry } = await client.settleMessage(key, process, "x".repeat(100_000));
  assert.equal((await verifyProcess(client, process, { level: "segment" })).slot, entry.slot);
});

test("a subscriber gets each small event at once through the proxy", async () => {
  const { slot } = await client.sendMessage(key, process, "first");
  const signal = AbortSignal.timeout(EVENT_TIMEOUT_MS);
  const entries = client.subscribeLog(process, { from: slot, signal });
  assert.equal((await entries.next()).value?.slot, slot);
  await client.sendMessage(key, process, "second");
  assert.equal((await entries.next()).value?.slot, slot + 1n);
  await entries.return();
});

test("every accepted subscription gets its events, and one beyond the limit is refused", async (context) => {
  const { slot } = await client.sendMessage(key, process, "first");
  const controller = new AbortController();
  context.after(() => controller.abort());
  const url = `${cluster.getNode("compute-0").http_url}/v1/processes/${process}/log/events?from=${slot + 1n}`;
  const subscribe = () => fetch(url, { signal: controller.signal });
  const responses = [];
  while (responses.length < MAX_SUBSCRIPTION_COUNT) responses.push(await subscribe());
  assert(responses.every(({ status }) => status === 200));
  const refusal = await subscribe();
  assert.equal(refusal.status, 503);
  assert.match(await refusal.text(), /too many concurrent requests/);
  const cursor = formatCursor(await client.sendMessage(key, process, "second"));
  await Promise.all(responses.map((response) => readUntil(response, `id: ${cursor}\n`)));
});
