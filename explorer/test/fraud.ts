/** Convictions in a test cluster. */

import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import { SecretKey } from "@veract/sdk";
import { decode, encode } from "../../sdk/typescript/src/protocol/codec.js";
import { hashStateAnswer, type StateAnswer } from "../../sdk/typescript/src/protocol/statements.js";
import { proofFileCodec } from "../../sdk/typescript/src/verifier/proof-file.js";
import type { TestCluster } from "../../sdk/typescript/test/support/cluster.js";
import { readModule } from "../../sdk/typescript/test/support/fixtures.js";

/**
 * Publishes a proof against `unit`, for a false answer signed with its key in the test cluster. If
 * `isAbridged`, it omits a registry record, as a proof beside a very large registry does.
 */
export async function publishFraudProof(
  cluster: TestCluster,
  unit: string,
  { isAbridged = false } = {},
): Promise<void> {
  const client = await cluster.connectClient();
  if (isAbridged) await client.uploadModule(await readModule("chain"));
  const path = join(cluster.directory, `${unit}.proof`);
  const { process } = await client.spawnProcess(SecretKey.generate(), await readModule("counter"));
  const keyFile = join(dirname(cluster.getNode(unit).config), "node.key");
  const sent = await cluster.runCommand(
    "send",
    process,
    "--data",
    "x",
    "--key",
    keyFile,
    "--out",
    path,
  );
  assert.equal(sent.exitCode, 0, sent.stderr);
  const file = decode(proofFileCodec, await readFile(path));
  assert(file.proof.kind === "assignment");
  const key = SecretKey.fromSeed(
    /secret_key = "(\w+)"/.exec(await readFile(keyFile, "utf8"))?.[1] ?? "",
  );
  const falseHash = "00".repeat(32);
  const statement: StateAnswer = {
    process,
    slot: 2n,
    logHash: falseHash,
    parent: null,
    value: { kind: "root", stateRoot: falseHash },
  };
  const signer = cluster.genesis.nodes.findIndex(({ publicKey }) => publicKey === key.publicKey);
  const answer = {
    statement,
    signer,
    signature: await key.signDigest(file.networkId, hashStateAnswer(statement)),
  };
  file.proof = {
    kind: "fraud_proof",
    fraud: {
      kind: "false_log_hash",
      statement: { kind: "answer", answer, query: new Uint8Array() },
      assignment: file.proof,
    },
  };
  if (isAbridged) {
    assert(file.registryUpdate && file.registryUpdate.records.length > 1);
    file.registryUpdate.records.shift();
    file.registryUpdate.baseVersion++;
  }
  await writeFile(path, encode(proofFileCodec, file));
  const submitted = await cluster.runCommand("dispute", "submit", path);
  assert.equal(submitted.exitCode, 0, submitted.stderr);
}
