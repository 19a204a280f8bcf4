import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Client, SecretKey } from "@veract/sdk";
import { TestCluster } from "../support/cluster.js";
import { readModule } from "../support/fixtures.js";

const cluster = await TestCluster.start();
after(() => cluster.stop());

test("timeouts of the client and the gateway name the outage", { timeout: 90_000 }, async () => {
  const [key, url] = [SecretKey.generate(), cluster.getNode("storage-0").http_url];
  const client = await cluster.connectClient([url]);
  const { process: counter } = await client.spawnProcess(key, await readModule("counter"));
  const { messageId } = await client.sendMessage(key, counter, "x");
  for (const { name, pid } of cluster.nodes) {
    if (name.startsWith("compute-")) process.kill(pid, "SIGKILL");
  }
  while ((await client.readHealth()).canSettle) await setTimeout(100);
  assert.equal((await client.readHealth()).problems[0]?.kind, "no_committee");

  const cause = /the network has an outage: .*compute-0.* \(down\)\. Start the nodes/;
  const options = { genesis: cluster.genesis, gatewayUrls: [url], timeoutMs: 3000 };
  await assert.rejects((await Client.connect(options)).readState(counter), cause);
  for (const wait of [true, false]) {
    const query = `wait=${wait}&timeout_ms=500`;
    const response = await fetch(`${url}/v1/messages/${messageId}/cascade?${query}`);
    assert.equal(response.status, 503);
    assert.match(await response.text(), cause);
  }
});
