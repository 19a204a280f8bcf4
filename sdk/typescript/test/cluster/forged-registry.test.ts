/** A registry that the holder of a replaced administrator key has forged. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, test, type TestContext } from "node:test";
import { Client, CONTROL_LANE, SecretKey } from "@veract/sdk";
import { encodeBase64 } from "../../src/protocol/bytes.js";
import { hashBlockHeader, hashVote } from "../../src/protocol/certificate.js";
import { type Decoded, encode } from "../../src/protocol/codec.js";
import {
  hashCommand,
  hashRegistryRecord,
  type registryRecordCodec,
  registryUpdateCodec,
} from "../../src/protocol/registry.js";
import { TestCluster } from "../support/cluster.js";
import { startMockGateway } from "../support/mock-gateway.js";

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
  const records: Decoded<typeof registryRecordCodec>[] = [];
  let previous = networkId;
  for (const change of [
    { kind: "add", descriptor },
    { kind: "remove", node },
  ] as const) {
    const command = { kind: "command", sequence: BigInt(records.length), change } as const;
    const signature = await oldKey.signDigest(networkId, hashCommand(command));
    const record = { previous, change: { ...command, signature } };
    records.push(record);
    previous = hashRegistryRecord(record);
  }
  const position = { lane: CONTROL_LANE, height: 1n, term: 1n, membership: 2 };
  const header = {
    metadata: { ...position, time: 0n, registryVersion: 2n },
    recordsRoot: previous,
    shardDigests: [],
  };
  const vote = { ...position, root: hashBlockHeader(header) };
  const signatures = [
    {
      signer: genesis.nodes.length,
      signature: await storageKey.signDigest(networkId, hashVote(vote)),
    },
  ];
  const proof = {
    recordCount: 1,
    recordIndex: 0,
    recordPath: [],
    header,
    lanePath: [],
    vote,
    signatures,
    cut: null,
  };
  return encode(registryUpdateCodec, { baseVersion: 0n, records, proof });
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
