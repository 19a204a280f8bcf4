/** A page describes payloads, processes and bids as they are, and as the command line does. */

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { hashObject, type Hex, SecretKey, signSpawn } from "@veract/sdk";
import { encodeBid } from "@veract/sdk/market";
import { createMarket, TestCluster } from "../../sdk/typescript/test/support/cluster.js";
import { readModule } from "../../sdk/typescript/test/support/fixtures.js";
import { launchBrowser, openPage } from "./browser.js";

const AUCTION_DURATION_MS = 15_000;

const browser = await launchBrowser();
after(() => browser.close());
const cluster = await TestCluster.start();
after(() => cluster.stop());
const [client, key] = [await cluster.connectClient(), SecretKey.generate()];
const url = `${cluster.getNode("scheduler-0").http_url}/`;

async function readStanding(messageId: Hex): Promise<string> {
  const { exitCode, stdout, stderr } = await cluster.runCommand("verify", "--message", messageId);
  assert.equal(exitCode, 0, stderr);
  return (JSON.parse(stdout) as { evidence: { standing: string } }).evidence.standing;
}

test("different payloads are shown as different visible texts", async (context) => {
  const { process } = await client.spawnProcess(key, await readModule("counter"));
  const separators = [" ", "   ", "\n", "\\n", "\t", "\u00a0", " \u200b", " \u{e0041}", "\u3164"];
  for (const separator of separators) await client.sendMessage(key, process, `pay${separator}bob`);
  const page = await openPage(context, browser, `${url}#/process/${process}`);
  await page.getByText(`Slots 1 to ${separators.length + 1} of`).waitFor();
  const texts = await page
    .locator("td[data-label=Payload] code", { hasText: "pay" })
    .allInnerTexts();
  assert.equal(new Set(texts).size, separators.length);
  for (const text of texts) assert.match(text, /^[ -~]+$/);
});

test("a process whose spawn follows a message has its owner and its pause", async (context) => {
  const module = await client.uploadModule(await readModule("stress"), key);
  const spawn = await signSpawn(client.registry, key, module);
  const process = spawn.target;
  const parent = (await client.spawnProcess(key, module)).process;
  await client.settleMessage(key, parent, `send ${process} echo early`);
  const page = await openPage(context, browser, `${url}#/process/${process}`);
  await page.getByText("No code has started").waitFor();
  await client.settleSigned(spawn);
  await client.pause(key, { kind: "process", process });
  await page.getByRole("heading", { name: "Process: stress paused" }).waitFor();
  await page.locator(`dt:text-is("Owner") + dd`, { hasText: key.publicKey }).waitFor();
  const { messageId } = await client.sendMessage(key, parent, `send ${process} send self echo a`);
  const messagePage = await openPage(context, browser, `${url}#/message/${messageId}`);
  await messagePage.getByRole("heading", { name: "held" }).waitFor();
});

test("an early message fails in its own cascade, and not in that of the spawn", async (context) => {
  const module = await client.uploadModule(await readModule("stress"), key);
  const parent = (await client.spawnProcess(key, module)).process;
  const sender = (await client.spawnProcess(key, module)).process;
  const spawn = `spawn ${module} inherit send self trap own`;
  const { outcome } = await client.dryRunMessage(key.publicKey, parent, spawn);
  const child = new TextDecoder().decode(outcome.output).trim();
  const early = await client.settleMessage(key, sender, `send ${child} send self recurse 1000000`);
  const page = await openPage(context, browser, `${url}#/message/${early.entry.messageId}`);
  await page.getByText(/^1 of 2 messages failed/).waitFor();
  const { entry } = await client.settleMessage(key, parent, spawn);
  await page.goto(`${url}#/message/${entry.messageId}`);
  await page.getByText(/^1 of 3 messages failed/).waitFor();
});

test("a process whose initialization failed is not spawned", async (context) => {
  const options = { payload: "trap bad" };
  const { process } = await client.spawnProcess(key, await readModule("stress"), options);
  const page = await openPage(context, browser, `${url}#/process/${process}`);
  await page.getByText("No code has started").waitFor();
  assert.equal(await page.getByText("It can never change").count(), 0);
});

test("an earlier slot has its own module and controller", async (context) => {
  const module = await readModule("ledger");
  const { process } = await client.spawnProcess(key, module, { controller: key.publicKey });
  await client.upgradeProcess(key, process, Uint8Array.from([...module, 0, 2, 1, 120]));
  await client.setController(key, process, null);
  const page = await openPage(context, browser, `${url}#/process/${process}`);
  await page.getByText("It can never change").waitFor();
  await page.goto(`${url}#/process/${process}/1`);
  await page.getByText("as of slot 1").waitFor();
  await page.locator(`dt:text-is("Module") + dd`, { hasText: hashObject(module) }).waitFor();
  await page.locator(`dt:text-is("Controller") + dd`, { hasText: key.publicKey }).waitFor();
});

test("an outbid bid's funds are held until its release has run", async (context) => {
  const { operator, bidder, escrow, auction } = await createMarket(client);
  await client.settleMessage(bidder, auction, encodeBid(escrow, 200n));
  const escrowScope = { kind: "process", process: escrow.process } as const;
  const auctionScope = { kind: "process", process: auction } as const;
  await client.pause(operator, escrowScope);
  const { messageId } = await client.sendMessage(bidder, auction, encodeBid(escrow, 100n));
  const page = await openPage(context, browser, `${url}#/message/${messageId}`);
  await page.getByRole("link", { name: "Reserve, amount 100" }).waitFor();
  await client.pause(operator, auctionScope);
  await client.resume(operator, escrowScope);
  await page.getByRole("link", { name: "Reserved" }).waitFor();
  await client.pause(operator, escrowScope);
  await client.resume(operator, auctionScope);
  await page.getByText("Its escrow agent still holds its funds").waitFor();
  await client.resume(operator, escrowScope);
  await page.getByText("Its funds were released").waitFor();
});

test("a bid without an escrow account is no undecided rival", async (context) => {
  const { bidder, escrow, auction } = await createMarket(client);
  const rival = await client.settleMessage(key, auction, encodeBid(escrow, 900n));
  const { entry } = await client.settleMessage(bidder, auction, encodeBid(escrow, 100n));
  const page = await openPage(context, browser, `${url}#/message/${entry.messageId}`);
  await page.getByText(`are no rivals: ${rival.entry.slot}.`).waitFor();
  assert.equal(await page.getByText("undecided").count(), 0);
});

for (const verdict of ["won", "lost"]) {
  test(`a closed auction's leader has ${verdict} only once the seller's credit has run`, async (context) => {
    const own = await createMarket(client);
    const { market, bidder, escrow, priceBot } = own;
    // The escrow agent of another market refuses the credit.
    const { operator, seller } = verdict === "won" ? own : await createMarket(client);
    const deadline = BigInt(Date.now() + AUCTION_DURATION_MS) * 1000n;
    const auction = await market.spawnAuction({ lotNumber: 1, seller, priceBot, deadline });
    const { messageId } = (await client.settleMessage(bidder, auction, encodeBid(escrow, 100n)))
      .entry;
    const scope = { kind: "process", process: seller } as const;
    await client.pause(operator, scope);
    const page = await openPage(context, browser, `${url}#/message/${messageId}`);
    await page.getByText("the auction is closed").waitFor();
    assert.match(await readStanding(messageId), /^the bid leads, and has not won yet/);
    await page.getByText(/still leading.* is closed, but its seller is not paid yet/).waitFor();
    await client.resume(operator, scope);
    await page.getByText(`${verdict} At its latest slot`).waitFor();
    assert.match(await readStanding(messageId), new RegExp(`^the bid ${verdict}`));
  });
}
