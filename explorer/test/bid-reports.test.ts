/** Reports say what the auction did with bids that were deferred, overtaken or oddly encoded. */

import assert from "node:assert/strict";
import { after, test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { decodeText, type HashedEntry, SecretKey } from "@veract/sdk";
import { encodeBid } from "@veract/sdk/market";
import { createMarket, TestCluster } from "../../sdk/typescript/test/support/cluster.js";
import { readModule } from "../../sdk/typescript/test/support/fixtures.js";
import { launchBrowser, openPage } from "./browser.js";

interface Account {
  rejected_slots: number[];
  outcomes: string[];
  standing: string;
}

const UNFUNDED_AMOUNT = 2_000_000_000_000n;

const browser = await launchBrowser();
after(() => browser.close());
const cluster = await TestCluster.start(["--schedulers", "1", "--compute", "3", "--storage", "1"]);
after(() => cluster.stop());
const gatewayUrl = cluster.getNode("storage-0").http_url;
const client = await cluster.connectClient([gatewayUrl]);

async function readAccount({ messageId }: HashedEntry): Promise<Account> {
  const { exitCode, stdout, stderr } = await cluster.runCommand("verify", "--message", messageId);
  assert.equal(exitCode, 0, stderr);
  return (JSON.parse(stdout) as { evidence: Account }).evidence;
}

async function readVerifiedPage(context: TestContext, { messageId }: HashedEntry): Promise<string> {
  const page = await openPage(context, browser, `${gatewayUrl}/#/message/${messageId}`);
  await page.getByRole("button", { name: "Verify" }).click();
  await page.getByText("Verified at trust level").waitFor();
  return page.innerText("body");
}

async function waitForCascade({ messageId, process }: HashedEntry) {
  return (await client.readCascade(messageId, { process, wait: true })).messages;
}

test("a bid loses the lead to the bid that is answered next", async () => {
  const { market, operator, bidder, escrow, auction } = await createMarket(client);
  const slowBidder = SecretKey.generate();
  const slowEscrow = await market.spawnEscrow(slowBidder.publicKey, 100n);
  const first = await client.settleMessage(bidder, auction, encodeBid(escrow, 10n));
  const scope = { kind: "process", process: slowEscrow.process } as const;
  await client.pause(operator, scope);
  const highest = await client.sendMessage(slowBidder, auction, encodeBid(slowEscrow, 30n));
  const { entry } = await client.settleMessage(bidder, auction, encodeBid(escrow, 20n));
  await client.resume(operator, scope);
  await waitForCascade(highest);
  const { outcomes } = await readAccount(first.entry);
  assert.match(outcomes.join("\n"), new RegExp(`lost it to the bid in slot ${entry.slot}$`, "m"));
});

test("an unfunded bid with a padded tag is unfunded", async (context) => {
  const { bidder, escrow, auction } = await createMarket(client);
  const payload = Uint8Array.of(0x80, ...encodeBid(escrow, UNFUNDED_AMOUNT));
  const { entry, messages } = await client.settleMessage(bidder, auction, payload);
  assert(messages.some(({ result }) => result && decodeText(result.outcome.output) === "unfunded"));
  const text = await readVerifiedPage(context, entry);
  assert.match(text, /Unfunded/);
  assert.match(text, /amount 2,000,000,000,000/);
});

/** Returns bids of `amounts` that wait behind a message which arrived during a pause. */
async function placeDeferredBids(amounts: bigint[]): Promise<HashedEntry[]> {
  const { operator, bidder, escrow, auction } = await createMarket(client);
  const sender = await client.spawnProcess(operator, await readModule("stress"));
  const scope = { kind: "process", process: auction } as const;
  await client.pause(operator, scope);
  await client.sendMessage(operator, sender.process, `fanout 1 ${auction} x`);
  while ((await client.readLog(auction)).lastSlot < 2n) await setTimeout(10);
  const units = cluster.nodes.filter(({ name }) => name.startsWith("compute"));
  // Without units, the copy of that message cannot take a slot before the bids.
  for (const { pid } of units) process.kill(pid, "SIGSTOP");
  try {
    await client.resume(operator, scope);
    return await Promise.all(
      amounts.map((amount) => client.sendMessage(bidder, auction, encodeBid(escrow, amount))),
    );
  } finally {
    for (const { pid } of units) process.kill(pid, "SIGCONT");
  }
}

test("a deferred bid leads if its copy does, and is no rival if its copy is rejected", async (context) => {
  const [leader, ...rejected] = await placeDeferredBids([69n, 0n, UNFUNDED_AMOUNT]);
  assert(leader);
  const slots = rejected.map(({ slot }) => Number(slot)).sort((left, right) => left - right);
  const account = await readAccount(leader);
  assert.match(account.standing, /^the bid leads/);
  assert.deepEqual(account.rejected_slots, slots);
  const text = await readVerifiedPage(context, leader);
  assert.match(text, /still leading/);
  assert.doesNotMatch(text, /Lost the lead|outbid since/);
  assert(text.includes(`are no rivals: ${slots.join(", ")}.`), text);
});

test("a report agrees with its page on rivals, and does not claim that an outbid bid still leads", async (context) => {
  const { bidder, escrow, auction } = await createMarket(client);
  const absentEscrow = { ...escrow, openingBalance: escrow.openingBalance + 1n };
  const rejected = await client.settleMessage(bidder, auction, encodeBid(absentEscrow, 50n));
  const { entry } = await client.settleMessage(bidder, auction, encodeBid(escrow, 10n));
  const page = await openPage(context, browser, `${gatewayUrl}/#/message/${entry.messageId}`);
  const rejection = `are no rivals: ${rejected.entry.slot}.`;
  await page.getByText(rejection).waitFor();
  await page.getByRole("button", { name: "Verify" }).click();
  assert((await page.locator(".report").innerText()).includes(rejection));
  await client.settleMessage(bidder, auction, encodeBid(escrow, 20n));
  await page.getByText("Lost the lead").waitFor();
  await page.getByText("outbid since").waitFor();
  assert.match(await page.innerText(".report"), /leading when checked/);
  assert.doesNotMatch(await page.innerText("body"), /still leading/);
});
