/** Reports say what the auction did with bids that were deferred, overtaken or oddly encoded. */

import assert from "node:assert/strict";
import { after, test, type TestContext } from "node:test";
import { decodeText, type HashedEntry, SecretKey } from "@veract/sdk";
import { encodeBid } from "@veract/sdk/market";
import { createMarket, TestCluster } from "../../sdk/typescript/test/support/cluster.js";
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
