/** A client compares an update with other gateways' unless a storage majority that it knows has signed it. */

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import {
  Client,
  computeNetworkId,
  decodeHex,
  parseGenesis,
  SecretKey,
  VerificationError,
} from "@veract/sdk";
import { encodeBase64 } from "../../src/protocol/bytes.js";
import { decode, defineList, encode } from "../../src/protocol/codec.js";
import type { Genesis, NodeDescriptor, Role } from "../../src/protocol/genesis.js";
import { Registry, registryRecordCodec, registryUpdateCodec } from "../../src/protocol/registry.js";
import { hashReport, reportsCodec } from "../../src/protocol/report.js";
import { runChecks } from "../../src/protocol/signatures.js";
import { readJson } from "../support/fixtures.js";
import { startMockGateway } from "../support/mock-gateway.js";
import { certifyRecords, type RegistryUpdate, signCommands } from "../support/registry-updates.js";

const deriveKey = (index: number) => SecretKey.fromSeed(String(index).padStart(64, "0"));

function describeNode(role: Role, id: number): NodeDescriptor {
  const [name, address] = [`node-${id}`, `127.0.0.1:${id + 1}`];
  return { name, role, publicKey: deriveKey(id).publicKey, address, httpUrl: `http://${address}` };
}

const [oldKey, newKey] = [deriveKey(100), deriveKey(101)];
const genesis: Genesis = {
  version: 1,
  administrator: oldKey.publicKey,
  parameters: {
    laneCount: 1,
    shardCount: 1,
    replicationFactor: null,
    committeeSize: 1,
    committeeThreshold: 1,
    checkpointSlots: 1000n,
    checkpointFuel: 10n ** 10n,
  },
  nodes: (["storage", "storage", "storage", "scheduler", "compute"] as const).map(describeNode),
};
const networkId = computeNetworkId(genesis);
const commonChange = {
  kind: "setAddress",
  node: 3,
  address: "127.0.0.1:9",
  httpUrl: "http://127.0.0.1:9",
} as const;
const trueRecords = await signCommands(networkId, oldKey, [
  commonChange,
  { kind: "setAdministrator", key: newKey.publicKey },
]);
const forgedRecords = await signCommands(networkId, oldKey, [
  commonChange,
  ...[5, 6, 7, 8].map((id) => ({ kind: "add", descriptor: describeNode("storage", id) }) as const),
]);
const selectKeys = (ids: number[]) => new Map(ids.map((id) => [id, deriveKey(id)]));

/** Serves each of `updates` once, and then repeats the last. */
function serveUpdates(context: TestContext, updates: RegistryUpdate[]): Promise<string> {
  const proofs = updates.map((update) => encodeBase64(encode(registryUpdateCodec, update)));
  return startMockGateway(context, () => {
    const proof = proofs.length > 1 ? proofs.shift() : proofs[0];
    return Promise.resolve({ status: 200, json: { time: Date.now() * 1000, proof } });
  });
}

for (const [name, signers, pageEnds] of [
  ["with the key of one known storage node", [0, 5, 6, 7], [2]],
  ["after the honest gateway's first page", [5, 6, 7, 8], [1, 2]],
] as const) {
  test(`a registry that was forged ${name} is refused`, async (context) => {
    const forged = await certifyRecords(networkId, forgedRecords, 4, selectKeys([...signers]));
    const pages = pageEnds.map((end) =>
      certifyRecords(networkId, trueRecords.slice(0, end), 0, selectKeys([1, 2])),
    );
    const gatewayUrls = [
      await serveUpdates(context, [forged]),
      await serveUpdates(context, await Promise.all(pages)),
    ];
    const readAdministrator = async (gatewayUrls: string[]) =>
      (await (await Client.connect({ genesis, gatewayUrls })).refreshRegistry()).policy
        .administrator;
    assert.equal(await readAdministrator(gatewayUrls.slice(0, 1)), oldKey.publicKey);
    assert.equal(await readAdministrator(gatewayUrls), newKey.publicKey);
  });
}

/** Returns a client with version 2, whose network then reports each of `versions` and repeats the last. */
async function connectToRestoredNetwork(
  context: TestContext,
  leader: number | null,
  versions: bigint[],
  epoch = 0n,
): Promise<Client> {
  const keys = selectKeys([0, 1]);
  const update = await certifyRecords(networkId, trueRecords, 0, keys);
  let isRestored = false;
  const url = await startMockGateway(context, async (request) => {
    const nonce = new URL(request.url ?? "", "http://localhost").searchParams.get("nonce");
    if (nonce === null) {
      const proof = isRestored ? null : encodeBase64(encode(registryUpdateCodec, update));
      return { status: 200, json: { time: Date.now() * 1000, proof } };
    }
    const statement = {
      query: { nonce: BigInt(nonce), process: null, messageId: null },
      membership: 0,
      term: (epoch << 30n) + 1n,
      blockTime: 0n,
      clockTime: BigInt(Date.now() * 1000),
      leader,
      registryVersion: (versions.length > 1 ? versions.shift() : versions[0]) ?? 0n,
      lastSlot: 0n,
      isSpawned: false,
      messageSlot: null,
    };
    const reports = await Promise.all(
      [...keys].map(async ([signer, key]) => ({
        signer,
        statement,
        signature: await key.signDigest(networkId, hashReport(statement)),
      })),
    );
    return { status: 200, json: { proof: encodeBase64(encode(reportsCodec, reports)) } };
  });
  const client = await Client.connect({
    genesis,
    gatewayUrls: [url],
    timeoutMs: epoch ? 2000 : 30_000,
  });
  assert.equal((await client.refreshRegistry()).version, 2n);
  isRestored = true;
  return client;
}

test("a shorter registry without a leader is retried until the recovery appends the records", async (context) => {
  const client = await connectToRestoredNetwork(context, null, [1n, 2n]);
  assert.equal((await client.refreshRegistry()).version, 2n);
});

test("a shorter registry under a leader is a loss", async (context) => {
  const client = await connectToRestoredNetwork(context, 0, [1n]);
  await assert.rejects(
    client.refreshRegistry(),
    (error) =>
      error instanceof VerificationError && error.message.includes("restored from a backup"),
  );
});

test("a shorter registry under a new leader is retried until it appends the records", async (context) => {
  const client = await connectToRestoredNetwork(context, 0, [1n, 1n, 2n]);
  assert.equal((await client.refreshRegistry()).version, 2n);
});

test("a lagging gateway does not confirm a registry whose version a recovery has reused", async (context) => {
  const client = await connectToRestoredNetwork(context, 0, [2n], 1n);
  await assert.rejects(client.getCurrentRegistry(), /lacks the recovery of epoch 1/);
});

test("registries relate as in the vectors", async () => {
  const vectors = readJson("docs/spec/vectors/registry-relations.json") as {
    genesis: unknown;
    registries: { name: string; records: string; relations: string[] }[];
  };
  const buildRegistry = ({ records }: { records: string }) => {
    const registry = new Registry(parseGenesis(JSON.stringify(vectors.genesis)));
    return runChecks(registry, (context) => {
      for (const record of decode(defineList(registryRecordCodec), decodeHex(records)))
        registry.applyRecord(context, record);
      return registry;
    });
  };
  const registries = await Promise.all(vectors.registries.map(buildRegistry));
  assert.deepEqual(
    registries.map((registry) => registries.map((other) => registry.compareWith(other))),
    vectors.registries.map(({ relations }) => relations),
  );
});

test("a record of lost revocations revokes or reverts its keys, and transfers nothing", async () => {
  const [versions, empty] = ["00".repeat(16), "00000000"];
  const encodeKey = (isAdmitted: boolean) => `01000000${newKey.publicKey}0${Number(isAdmitted)}`;
  const applyLists = async (registry: Registry, lists: string) => {
    const record = decode(registryRecordCodec, decodeHex(`${networkId}09${versions}${lists}`));
    await runChecks(registry, (context) => {
      registry.applyRecord(context, record);
    });
  };
  for (const isAdmitted of [false, true]) {
    const registry = new Registry(genesis);
    await applyLists(registry, encodeKey(isAdmitted) + empty);
    assert.deepEqual([...registry.policy.revokedKeys], [newKey.publicKey]);
    assert.equal(registry.policy.successors.size, 0);

    // A record applies both lists in order.
    const reverted = new Registry(genesis);
    await applyLists(reverted, encodeKey(isAdmitted).repeat(2));
    assert.deepEqual([...reverted.policy.revokedKeys], []);
    assert.equal(reverted.policy.admittedKeys.has(newKey.publicKey), isAdmitted);
  }
});
