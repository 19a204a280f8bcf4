import assert from "node:assert/strict";
import { after, test } from "node:test";
import { SecretKey, signMessage, verifyCascade } from "@veract/sdk";
import { TestCluster } from "../support/cluster.js";
import { readModule } from "../support/fixtures.js";

const cluster = await TestCluster.start();
after(() => cluster.stop());

function signalUnits(signal: NodeJS.Signals): void {
  for (const { name, pid } of cluster.nodes)
    if (name.startsWith("compute")) process.kill(pid, signal);
}

test("the outcome of a deferred message is that of its copy", async () => {
  const [client, key] = [await cluster.connectClient(), SecretKey.generate()];
  const { process } = await client.spawnProcess(key, await readModule("stress"));
  const message = await signMessage(client.registry, key, process, "echo bid");
  // Without compute units, no wake-up takes a slot between the two messages.
  signalUnits("SIGSTOP");
  await client.sendMessage(key, process, "start-timers 1 0 ignore;".repeat(2100));
  await client.submitSigned(message);
  signalUnits("SIGCONT");
  const { entry, messages, outcome } = await client.settleSigned(message);
  assert.equal(messages[0]?.result?.outcome.status, "deferred");
  assert.deepEqual([outcome.status, Buffer.from(outcome.output).toString()], ["success", "bid"]);
  assert.equal((await verifyCascade(client, entry.messageId)).messageCount, messages.length);
});
