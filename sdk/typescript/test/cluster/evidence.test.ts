/** Files that prove a cascade, in both verifiers and in the command line's reports. */

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { SecretKey, VerificationError, verifyProofFile } from "@veract/sdk";
import { encodeBid } from "@veract/sdk/market";
import { decode, type Decoded, encode } from "../../src/protocol/codec.js";
import { proofFileCodec } from "../../src/verifier/proof-file.js";
import { flipBit, getLast } from "../support/alterations.js";
import { createMarket, TestCluster } from "../support/cluster.js";

type Proof = Decoded<typeof proofFileCodec>["proof"];

interface Report {
  level: string;
  messages: { message_id: string; parent: string | null; depth: number }[];
  evidence: {
    sender: string;
    content: string;
    scheduler: string;
    outcomes: string[];
    rivals: { content: string }[];
    trusts: string[];
  };
}

const cluster = await TestCluster.start();
after(() => cluster.stop());
const client = await cluster.connectClient();
const { bidder, escrow, auction } = await createMarket(client);
const placeBid = async (amount: bigint) =>
  (await client.settleMessage(bidder, auction, encodeBid(escrow, amount))).entry;
const path = join(cluster.directory, "test.bundle");

async function runReport(...commandArguments: string[]): Promise<Report> {
  const { exitCode, stdout, stderr } = await cluster.runCommand(...commandArguments);
  assert.equal(exitCode, 0, stderr);
  return JSON.parse(stdout) as Report;
}

async function assertBothRefuse(
  file: Uint8Array,
  alterProof: (proof: Proof) => unknown,
): Promise<void> {
  const decoded = decode(proofFileCodec, file);
  alterProof(decoded.proof);
  await writeFile(path, encode(proofFileCodec, decoded));
  await assert.rejects(verifyProofFile(cluster.genesis, await readFile(path)), VerificationError);
  assert.equal((await cluster.runCommand("verify", "--file", path)).exitCode, 1);
}

test("verify, dispute and both verifiers give one account of a bid", async () => {
  await placeBid(500n);
  const { messageId } = await placeBid(300n);
  const reports = [
    await runReport("verify", "--message", messageId),
    await runReport("dispute", "export", "--message", messageId, "--out", path),
    await runReport("verify", "--file", path),
  ];
  const file = await readFile(path);
  const verdict = await verifyProofFile(cluster.genesis, file);
  assert(verdict.kind === "cascade");
  const links = verdict.messages.map(({ entry, parent, depth }) =>
    [entry.messageId, parent, depth].join(),
  );
  for (const { messages, evidence } of reports) {
    assert.deepEqual(
      messages.map(({ message_id, parent, depth }) => [message_id, parent, depth].join()).sort(),
      links.sort(),
    );
    assert.deepEqual(
      [
        evidence.sender,
        evidence.content,
        evidence.scheduler,
        evidence.rivals.map(({ content }) => content),
        evidence.outcomes[0],
      ],
      [
        `key ${bidder.publicKey}`,
        "a bid of 300",
        verdict.nodeNames[verdict.evidence.scheduler],
        ["a bid of 500"],
        '"outbid", in slot 8',
      ],
    );
  }
  await assertBothRefuse(file, (proof) => proof.kind === "cascade" && proof.messages.pop());
  await assertBothRefuse(file, (proof) => proof.kind === "cascade" && proof.bundles.pop());
  await assertBothRefuse(
    file,
    (proof) =>
      proof.kind === "cascade" && proof.messages.push(getLast(verdict.evidence.rivals).messageId),
  );
});

test("a stranger's 50 MiB before a bid stay out of its bundles", async () => {
  const stranger = SecretKey.generate();
  for (let count = 0; count < 50; count++)
    await client.sendMessage(stranger, auction, randomBytes(1 << 20).fill(255, 0, 1));
  const { messageId, slot } = await placeBid(600n);
  const [bundle, cascade] = [
    await client.downloadBundle(auction, slot),
    await client.downloadCascadeBundle(messageId),
  ];
  for (const file of [bundle, cascade]) {
    assert(file.length < 2 << 20, `the file has ${file.length} bytes`);
    await writeFile(path, file);
    const { level, evidence } = await runReport("verify", "--file", path);
    assert.deepEqual([level, evidence.content], ["segment", "a bid of 600"]);
    assert.match(
      evidence.trusts.join("\n"),
      new RegExp(`compute-\\d, for the state of process ${auction} at slot ${slot - 1n}`),
    );
    const verdict = await verifyProofFile(cluster.genesis, file);
    assert("evidence" in verdict);
    assert.equal(verdict.evidence.entry.messageId, messageId);
  }
  const getAnswers = (proof: Proof) => {
    assert(proof.kind === "bundle" && proof.start.kind === "attested");
    return proof.start.answers;
  };
  await assertBothRefuse(bundle, (proof) => getAnswers(proof).splice(1));
  await assertBothRefuse(bundle, (proof) => getAnswers(proof).fill(getLast(getAnswers(proof))));
  await assertBothRefuse(bundle, (proof) => flipBit(getLast(getAnswers(proof)), "signature"));
});
