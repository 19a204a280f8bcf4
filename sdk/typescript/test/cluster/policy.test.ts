import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import {
  Client,
  computeNetworkId,
  InvalidInputError,
  isPaused,
  parseGenesis,
  type PolicyAction,
  SecretKey,
} from "@veract/sdk";
import { Connection } from "../../src/client/connection.js";
import { TestCluster } from "../support/cluster.js";
import { readModule } from "../support/fixtures.js";
import { forwardRequest, startMockGateway } from "../support/mock-gateway.js";

/** Every node has a policy change within this time. */
const PROPAGATION_MS = 2000;

const cluster = await TestCluster.start();
after(() => cluster.stop());
const client = await cluster.connectClient();
const keyFile = await readFile(join(cluster.directory, "administrator.key"), "utf8");
const administrator = SecretKey.fromSeed(/secret_key = "(\w+)"/.exec(keyFile)?.[1] ?? "");

test("the administrator admits an owner, who pauses and resumes a process", async () => {
  const [key, module] = [SecretKey.generate(), await readModule("counter")];
  const owner = key.publicKey;
  await client.changePolicy(administrator, { kind: "setClosed", isClosed: true });
  await assert.rejects(client.uploadModule(module), /must be signed/);
  await assert.rejects(client.spawnProcess(key, module), /is not admitted/);
  const limits = { bytesPerSecond: null, maxProcesses: 9n, maxModules: 1n, maxCascadeBytes: null };
  await Promise.all([
    client.changePolicy(administrator, { kind: "setAdmitted", owner, isAdmitted: true }),
    client.changePolicy(administrator, { kind: "setLimits", owner, limits }),
  ]);
  const { process } = await client.spawnProcess(key, module);
  const scope = { kind: "process", process } as const;

  await assert.rejects(client.pause(SecretKey.generate(), scope), /neither/);
  assert(isPaused((await client.pause(key, scope)).policy, process, owner));
  await setTimeout(PROPAGATION_MS);
  await assert.rejects(client.sendMessage(key, process, ""), /is paused by the owner/);
  const { stdout } = await cluster.runCommand("policy", "show", process);
  assert.match(stdout, /"max_processes": ?9\b/);
  assert(!isPaused((await client.resume(key, scope)).policy, process, owner));
  assert.equal((await client.sendMessage(key, process, "")).slot, 2n);
});

test("an update keeps omitted values, and a revoked key changes none", async () => {
  const key = SecretKey.generate();
  const owner = key.publicKey;
  const scope = { kind: "owner", owner } as const;
  const readRules = async () => {
    const { stdout } = await cluster.runCommand("policy", "show", "--owner", owner);
    return JSON.stringify(JSON.parse(stdout));
  };
  await client.changePolicy(administrator, { kind: "setAdmitted", owner, isAdmitted: true });
  for (const limits of [{ maxProcesses: 9n }, { maxModules: 8n }])
    await client.changePolicy(administrator, { kind: "updateLimits", owner, limits });
  for (const bounds of [{ maxPayloadBytes: 7 }, { messagesPerSecond: 6 }])
    await client.changePolicy(key, { kind: "updateStrangerBounds", scope, bounds });
  for (const [kind, bounds] of [
    ["updateStrangerBounds", { payloadBytes: 1 }],
    ["updateStrangerBounds", { maxPayloadBytes: null }],
    ["setStrangerBounds", { messagesPerSecond: 1 }],
  ] as const)
    await assert.rejects(
      client.changePolicy(key, { kind, scope, bounds } as PolicyAction),
      InvalidInputError,
    );
  await client.changePolicy(administrator, { kind: "setAdmitted", owner, isAdmitted: false });
  const reset = { kind: "resetStrangerBounds", scope } as const;
  await assert.rejects(client.changePolicy(key, reset), /was revoked/);
  const rules = await readRules();
  for (const field of ['processes":9', 'modules":8', 'payload_bytes":7', 'messages_per_second":6'])
    assert(rules.includes(field), rules);
  await client.changePolicy(administrator, reset);
  assert.match(await readRules(), /"stranger_bounds":null/);
});

test("the genesis of a closed network has the id that the command line gives it", async () => {
  const [inventory, directory] = [join(cluster.directory, "in"), join(cluster.directory, "out")];
  const groups = ["storage", "compute", "scheduler"].map(
    (role) => `[[nodes]]\nrole = "${role}"\nhosts = ["127.0.0.1"]\ncount = 3\n`,
  );
  await writeFile(inventory, `admitted_keys = ["${administrator.publicKey}"]\n${groups.join("")}`);
  const { stdout } = await cluster.runCommand("network", "init", inventory, "--out", directory);
  const genesis = parseGenesis(await readFile(join(directory, "network.toml"), "utf8"));
  assert.deepEqual(genesis.admittedKeys, [administrator.publicKey]);
  assert(stdout.includes(computeNetworkId(genesis)), stdout);
});

test("a gateway's success does not confirm a pause that a lane has yet to enforce", async (context) => {
  const url = cluster.getNode("storage-0").http_url;
  const scope = { kind: "owner", owner: SecretKey.generate().publicKey } as const;
  const hastyUrl = await startMockGateway(context, async (request) => {
    const response = forwardRequest(request, url);
    if (request.method !== "POST") return response;
    response.catch(() => undefined);
    await once(request, "end");
    return { status: 200, json: {} };
  });
  const { genesis } = cluster;
  const victim = await Client.connect({ genesis, gatewayUrls: [hastyUrl] });
  const { version } = await victim.refreshRegistry();
  await victim.pause(administrator, scope);
  const connection = await Connection.open({ genesis, gatewayUrls: [url] });
  const reports = await connection.pool.runOperation((gateway) =>
    connection.fetchReports(gateway, "00".repeat(24)),
  );
  assert(reports.getMaximum(({ registryVersion }) => registryVersion) > version);
});
