import assert from "node:assert/strict";
import { after, test } from "node:test";
import {
  createWebCryptoSigner,
  decodeText,
  HistoryChangedError,
  InvalidInputError,
  isPaused,
  readTimestamps,
  SecretKey,
  VerificationError,
  verifyProofFile,
  verifyProofFileOnline,
} from "@veract/sdk";
import { decode, encode } from "../../src/protocol/codec.js";
import { proofFileCodec } from "../../src/verifier/proof-file.js";
import { TestCluster } from "../support/cluster.js";
import { readModule } from "../support/fixtures.js";

const cluster = await TestCluster.start();
after(() => cluster.stop());
const client = await cluster.connectClient();
const counter = await readModule("counter");

test("a key that WebCrypto does not reveal takes over an owner's rights and control", async () => {
  const pair = await crypto.subtle.generateKey("Ed25519", false, ["sign", "verify"]);
  const [oldKey, signer] = [SecretKey.generate(), await createWebCryptoSigner(pair)];
  const owner = oldKey.publicKey;
  const { process } = await client.spawnProcess(oldKey, counter, { controller: owner });
  const transferToPublicKey = () => client.transferOwner(oldKey, owner, signer.publicKey);
  await assert.rejects(transferToPublicKey(), InvalidInputError);
  const expected = { passed: [], remaining: [], otherControllers: [], otherHolders: [] };
  assert.deepEqual(await client.transferOwner(oldKey, owner, signer), {
    ...expected,
    passed: [process],
  });
  assert.deepEqual(await transferToPublicKey(), expected);

  const scope = { kind: "process", process } as const;
  await assert.rejects(client.pause(oldKey, scope), /was replaced/);
  assert(isPaused((await client.pause(signer, scope)).policy, process, owner));
  assert(!isPaused((await client.resume(signer, scope)).policy, process, owner));
  assert.equal((await client.upgradeProcess(signer, process, counter)).outcome.status, "success");
  const bundle = await client.downloadBundle(process);
  assert.equal((await verifyProofFileOnline(client, bundle)).history, "current");
});

test("a transfer lists the processes that another key controls", async () => {
  const [oldKey, controller] = [SecretKey.generate(), SecretKey.generate().publicKey];
  const { process } = await client.spawnProcess(oldKey, counter, { controller });
  const newKey = SecretKey.generate();
  const transfer = await client.transferOwner(oldKey, oldKey.publicKey, newKey);
  assert.equal(transfer.remaining[0]?.process, process);
  assert(transfer.remaining[0].cause.includes(`veract policy revoke ${controller}`));
  assert.deepEqual(transfer.otherControllers, [{ process, controller }]);
});

test("a transfer lists the processes that a process or nobody controls", async () => {
  const oldKey = SecretKey.generate();
  const proxy = (await client.spawnProcess(SecretKey.generate(), counter)).process;
  const expected = new Set();
  for (const controller of [proxy, null]) {
    const { process } = await client.spawnProcess(oldKey, counter, {
      controller: oldKey.publicKey,
    });
    await client.setController(oldKey, process, controller);
    expected.add({ process, controller });
  }
  const newKey = SecretKey.generate();
  const transfer = await client.transferOwner(oldKey, oldKey.publicKey, newKey);
  assert.deepEqual(new Set(transfer.otherControllers), expected);
  assert(transfer.remaining.some(({ cause }) => cause.includes(`veract pause ${proxy}`)));
});

test("the administrator takes back the owners of earlier rotations, and names the thief", async () => {
  const [first, second] = [SecretKey.generate(), SecretKey.generate()];
  const [thief, third] = [SecretKey.generate(), SecretKey.generate()];
  const { process } = await client.spawnProcess(first, counter, { controller: first.publicKey });
  await client.transferOwner(first, first.publicKey, second);
  await client.transferOwner(second, second.publicKey, thief);
  const administrator = await cluster.readAdministratorKey();
  const transfer = await client.transferOwner(administrator, second.publicKey, third.publicKey);
  assert.deepEqual(transfer.otherHolders, [{ owner: thief.publicKey, holder: thief.publicKey }]);
  assert.deepEqual(transfer.otherControllers, [{ process, controller: thief.publicKey }]);
  const { policy } = await client.pause(third, { kind: "process", process });
  assert(isPaused(policy, process, first.publicKey));
  // The acceptance covers the three earlier transfers of this owner.
  const sale = await client.transferOwner(third, first.publicKey, thief);
  assert(sale.otherHolders.every(({ holder }) => holder !== thief.publicKey));
  const repeated = await client.transferOwner(administrator, second.publicKey, third.publicKey);
  assert(repeated.otherHolders.some(({ owner }) => owner === first.publicKey));
});

test("a signer's wrong signature or error ends the call at once", async () => {
  const [key, otherKey] = [SecretKey.generate(), SecretKey.generate()];
  const { process } = await client.spawnProcess(key, counter);
  const wrong = { publicKey: key.publicKey, sign: otherKey.sign.bind(otherKey) };
  await assert.rejects(client.sendMessage(wrong, process, ""), InvalidInputError);
  // A command needs a second signature, for its confirmation.
  const refusal = new Error("the user declined");
  let signatureCount = 0;
  const sign = (data: Uint8Array<ArrayBuffer>) =>
    signatureCount++ === 0 ? key.sign(data) : Promise.reject(refusal);
  await assert.rejects(client.pause({ ...wrong, sign }, { kind: "process", process }), refusal);
  assert.deepEqual([signatureCount, (await client.readState(process)).slot], [2, 1n]);
});

test("a saved answer verifies, and none of its parts can be replaced", async () => {
  const { genesis } = client.registry;
  const key = SecretKey.generate();
  const { process } = await client.spawnProcess(key, counter);
  const { timestamp } = await client.sendMessage(key, process, "");
  const file = await client.downloadAnswer(process, "count", { slot: 2n });
  const verdict = await verifyProofFileOnline(client, file);
  assert(verdict.kind === "answer");
  assert.deepEqual(
    [decodeText(verdict.query), decodeText(verdict.outcome.output), verdict.timestamp],
    ["count", "1", timestamp],
  );
  const decoded = decode(proofFileCodec, file);
  const earlier = decode(
    proofFileCodec,
    await client.downloadAnswer(process, "count", { slot: 1n }),
  );
  const { proof } = decoded;
  assert(proof.kind === "answer" && earlier.proof.kind === "answer");
  const [first, second] = proof.answers;
  const value = earlier.proof.answers[0]?.statement.value;
  assert(first && second && value);
  for (const change of [
    { query: new Uint8Array(1) },
    { answers: [first] },
    { answers: [first, first] },
    { answers: [first, { ...second, signature: first.signature }] },
    {
      answers: proof.answers.map((item) => ({ ...item, statement: { ...item.statement, value } })),
    },
    { segment: earlier.proof.segment },
  ]) {
    const altered = encode(proofFileCodec, { ...decoded, proof: { ...proof, ...change } });
    await assert.rejects(verifyProofFile(genesis, altered), VerificationError);
  }
});

test("each hop has the timestamp of its entry", async () => {
  const key = SecretKey.generate();
  const { process } = await client.spawnProcess(key, await readModule("stress"));
  const cascade = await client.settleMessage(key, process, "relay 3");
  const { entries } = await client.readLog(process, { from: 2n });
  assert.equal(entries.length, 4);
  const expected = new Map(entries.map(({ messageId, timestamp }) => [messageId, timestamp]));
  assert.deepEqual(await readTimestamps(client, cascade), expected);
});

test("a restore of an earlier backup keeps a transfer, and loses a later answer", async () => {
  const [oldKey, newKey] = [SecretKey.generate(), SecretKey.generate()];
  const { process } = await client.spawnProcess(oldKey, counter);
  const restoreNetwork = await cluster.backUp();
  await client.sendMessage(oldKey, process, "");
  const file = await client.downloadAnswer(process, "");
  await client.transferOwner(oldKey, oldKey.publicKey, newKey);
  await restoreNetwork();
  const [reader, scope] = [await cluster.connectClient(), { kind: "process", process } as const];
  await assert.rejects(reader.pause(oldKey, scope), /was replaced/);
  assert(isPaused((await reader.pause(newKey, scope)).policy, process, oldKey.publicKey));
  await assert.rejects(verifyProofFileOnline(reader, file), HistoryChangedError);
});
