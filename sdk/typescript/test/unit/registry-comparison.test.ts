/** A client compares an update with other gateways' unless a storage majority that it knows has signed it. */

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Client, computeNetworkId, SecretKey } from "@veract/sdk";
import { encodeBase64 } from "../../src/protocol/bytes.js";
import { encode } from "../../src/protocol/codec.js";
import type { Genesis, NodeDescriptor, Role } from "../../src/protocol/genesis.js";
import { registryUpdateCodec } from "../../src/protocol/registry.js";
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
