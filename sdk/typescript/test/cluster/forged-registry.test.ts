/** A registry that the holder of a replaced administrator key has forged. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, test, type TestContext } from "node:test";
import { Client, SecretKey } from "@veract/sdk";
import { encodeBase64 } from "../../src/protocol/bytes.js";
import { encode } from "../../src/protocol/codec.js";
import { registryUpdateCodec } from "../../src/protocol/registry.js";
import { TestCluster } from "../support/cluster.js";
import { startMockGateway } from "../support/mock-gateway.js";
import { certifyRecords, signCommands } from "../support/registry-updates.js";

const cluster = await TestCluster.start("--schedulers 1 --compute 3 --storage 1".split(" "));
after(() => cluster.stop());
const { genesis } = cluster;
const { networkId } = (await cluster.connectClient()).registry;
const keyFile = readFileSync(join(cluster.directory, "administrator.key"), "utf8");
const oldKey = SecretKey.fromSeed(/secret_key = "(\w+)"/.exec(keyFile)?.[1] ?? "");
const newKeyFile = join(cluster.directory, "new.key");
await cluster.runCommand("key", "generate", "--out", newKeyFile);
await cluster.runCommand("network", "rotate-administrator", newKeyFile);

/** Returns an update in which a node of the forger replaces the storage node, and certifies that. */
async function forgeUpdate(): Promise<Uint8Array> {
  const storageKey = SecretKey.generate();
  const node = genesis.nodes.findIndex(({ role }) => role === "storage");
  assert(genesis.nodes[node]);
  const descriptor = { ...genesis.nodes[node], name: "forged", publicKey: storageKey.publicKey };
  const records = await signCommands(networkId, oldKey, [
    { kind: "add", descriptor },
    { kind: "remove", node },
  ]);
  const signers = new Map([[genesis.nodes.length, storageKey]]);
  return encode(registryUpdateCodec, await certifyRecords(networkId, records, 2, signers));
}

/** Returns the administrator that a client accepts whose first gateway serves the forgery. */
async function readAdministrator(
  context: TestContext,
  otherUrls: string[],
  registryFile?: Uint8Array,
): Promise<string> {
  const proof = encodeBase64(await forgeUpdate());
  const url = await startMockGateway(context, () =>
    Promise.resolve({ status: 200, json: { time: Date.now() * 1000, proof } }),
  );
  const client = await Client.connect({ genesis, gatewayUrls: [url, ...otherUrls], registryFile });
  return (await client.refreshRegistry()).policy.administrator;
}

test("an honest gateway's registry prevails over a forged one", async (context) => {
  const honestUrl = cluster.getNode("storage-0").http_url;
  assert.notEqual(await readAdministrator(context, [honestUrl]), oldKey.publicKey);
});

test("a client with only the forger's gateway needs the registry file to refuse it", async (context) => {
  assert.equal(await readAdministrator(context, []), oldKey.publicKey);
  const registryFile = readFileSync(join(cluster.directory, "network.registry"));
  await assert.rejects(readAdministrator(context, [], registryFile), /another record at version 1/);
});
