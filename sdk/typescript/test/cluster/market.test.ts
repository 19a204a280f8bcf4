/** Compares the two verifiers on bundles from a market run. */

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import {
  getShard,
  readInterface,
  signMessage,
  VerificationError,
  verifyCascade,
  verifyProcess,
  verifyProofFile,
} from "@veract/sdk";
import { encodeBid } from "@veract/sdk/market";
import { ALTERATIONS } from "../support/alterations.js";
import { createMarket, TestCluster } from "../support/cluster.js";
import { assertSameVerdict } from "../support/fixtures.js";

const AUCTION_SLOTS_PER_BID = 4;
const BATCH_SIZE = 250;

const cluster = await TestCluster.start();
after(() => cluster.stop());
const client = await cluster.connectClient();
const { bidder, escrow, auction, seller, priceBot } = await createMarket(client);
let amount = 0n;

async function verifyWithRust(file: Uint8Array) {
  const path = join(cluster.directory, "test.bundle");
  await writeFile(path, file);
  return cluster.runCommand("verify", "--file", path);
}

async function assertVerifiersAgree(bundle: Uint8Array): Promise<void> {
  const { exitCode, stdout, stderr } = await verifyWithRust(bundle);
  assert.equal(exitCode, 0, stderr);
  assertSameVerdict(await verifyProofFile(cluster.genesis, bundle), JSON.parse(stdout) as object);
  for (const [name, alterBundle] of Object.entries(ALTERATIONS)) {
    const altered = alterBundle(bundle);
    await assert.rejects(verifyProofFile(cluster.genesis, altered), VerificationError, name);
    assert.notEqual((await verifyWithRust(altered)).exitCode, 0, name);
  }
}

async function waitForCheckpoint(): Promise<void> {
  for (;;) {
    const response = await client.fetchUnverified({ path: `processes/${auction}/checkpoints` });
    if ((response as { checkpoints: unknown[] }).checkpoints.length > 0) return;
    await setTimeout(100);
  }
}

test("a bid settles in 12 messages, which replay confirms", async () => {
  const { entry, messages } = await client.settleMessage(
    bidder,
    auction,
    encodeBid(escrow, ++amount),
  );
  assert.equal(Math.max(...messages.map(({ depth }) => depth)), 10);
  for (const level of ["segment", "full"] as const) {
    const { messages: replayed, ...summary } = await verifyCascade(client, entry.messageId, {
      level,
    });
    assert.deepEqual(
      new Set(replayed.map(({ entry }) => entry.messageId)),
      new Set(messages.map(({ messageId }) => messageId)),
    );
    assert.deepEqual(summary, {
      level: "full",
      trustedStates: [],
      messageCount: 12,
      processCount: 5,
      replayedSlotCount: 17n,
      refutedSlots: [],
      refutedMessages: [],
      disputedSlots: [],
      trustedSourceStates: [],
    });
  }
});

test("a bid and its auction's status convert through the interface description", async () => {
  const types = await readInterface(client, auction);
  assert(types);
  const account = { shard: getShard(escrow.process), opening_balance: escrow.openingBalance };
  await client.settleMessage(
    bidder,
    auction,
    types.encode("message", { Bid: { amount: ++amount, account } }),
  );
  const query = types.encode("query", "Status");
  const { output } = (await client.runQuery(auction, query)).outcome;
  const { leader } = types.decode({ answer: query }, output) as { leader: Record<string, string> };
  assert.deepEqual([leader.escrow, leader.amount], [escrow.process, String(amount)]);
});

test("the verifiers agree on each module's bundle and its alterations", async () => {
  for (const process of [auction, escrow.process, seller, priceBot])
    await assertVerifiersAgree(await client.downloadBundle(process));
});

test(
  "the verifiers agree on a bundle that starts from a checkpoint",
  { timeout: 300_000 },
  async () => {
    while (Number(amount) * AUCTION_SLOTS_PER_BID < client.registry.parameters.checkpointSlots) {
      const bids = Array.from({ length: BATCH_SIZE }, () =>
        signMessage(client.registry, bidder, auction, encodeBid(escrow, ++amount)),
      );
      const results = await client.submitBatch(await Promise.all(bids));
      assert(results.every(({ status }) => status === "fulfilled"));
    }
    await waitForCheckpoint();
    const { entry } = await client.settleMessage(bidder, auction, encodeBid(escrow, ++amount));
    const segment = await verifyProcess(client, auction, { level: "segment" });
    const full = await verifyProcess(client, auction, { slot: segment.slot });
    assert.deepEqual(
      [segment.level, full.level, segment.stateRoot],
      ["segment", "full", full.stateRoot],
    );
    assert.equal((await verifyCascade(client, entry.messageId)).level, "segment");
    await assertVerifiersAgree(await client.downloadBundle(auction));
  },
);
