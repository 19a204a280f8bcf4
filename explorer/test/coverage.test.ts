/** Evidence says all that it covers, and what it does not: in pages, reports and the command line. */

import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { pathToFileURL } from "node:url";
import { type Payload, SecretKey, verifyProofFile } from "@veract/sdk";
import { encodeBid } from "@veract/sdk/market";
import type { Page } from "playwright-core";
import { decode, encode } from "../../sdk/typescript/src/protocol/codec.js";
import { proofFileCodec } from "../../sdk/typescript/src/verifier/proof-file.js";
import { createMarket, TestCluster } from "../../sdk/typescript/test/support/cluster.js";
import { readModule, REPOSITORY_DIRECTORY } from "../../sdk/typescript/test/support/fixtures.js";
import { dropFile, launchBrowser, openPage, saveDownload, saveScreenshot } from "./browser.js";

interface Account {
  content: string;
  payload_json?: unknown;
  rivals: { slot: number; outcome: string }[];
  rejected_slots: number[];
  outcomes: string[];
  standing?: string;
  omissions: string[];
}

const AUCTION_DURATION_MS = 8000;

const browser = await launchBrowser();
after(() => browser.close());
const cluster = await TestCluster.start();
after(() => cluster.stop());
const client = await cluster.connectClient();
const url = `${cluster.getNode("scheduler-0").http_url}/`;
const bundlePath = join(cluster.directory, "test.bundle");
// Uploads and compilations take seconds on a busy machine, so they precede the auction's start.
const { market, bidder, escrow, seller, priceBot } = await createMarket(client);
const deadline = Date.now() + AUCTION_DURATION_MS;
const lot = { lotNumber: 1, seller, priceBot, deadline: BigInt(deadline) * 1000n };
const auction = await market.spawnAuction(lot);
const sendMessage = (payload: Payload) => client.settleMessage(bidder, auction, payload);
const loser = await sendMessage(encodeBid(escrow, 200n));
const rejected = [
  await sendMessage("no bid"),
  await sendMessage(encodeBid(escrow, 0n)),
  await sendMessage(encodeBid(escrow, 2_000_000_000_000n)),
];
const winner = await sendMessage(encodeBid(escrow, 900n));
await setTimeout(deadline + 100 - Date.now());
rejected.push(await sendMessage(encodeBid(escrow, 5000n)));

async function runAccount(...commandArguments: string[]): Promise<Account> {
  const { exitCode, stdout, stderr } = await cluster.runCommand(...commandArguments);
  assert.equal(exitCode, 0, stderr);
  return (JSON.parse(stdout) as { evidence: Account }).evidence;
}

async function verifyOnline(context: TestContext, path: string): Promise<Page> {
  const page = await openPage(context, browser, `${url}#/${path}`);
  await page.getByRole("button", { name: "Verify" }).click();
  await page.getByText("Verified at trust level").waitFor();
  return page;
}

async function verifyFile(context: TestContext, file: Uint8Array, pageUrl = url): Promise<Page> {
  const page = await openPage(context, browser, `${pageUrl}#/file`);
  await page.getByLabel("Genesis file").setInputFiles(cluster.networkFile);
  await dropFile(page, file);
  await page.getByText("Verified at trust level").waitFor();
  return page;
}

/** Returns the saved report, and the visible text of both it and the printed one. */
async function exportReport(context: TestContext, page: Page): Promise<[Page, string[]]> {
  const path = join(cluster.directory, "report.html");
  await saveDownload(page, "Save report", path);
  const report = await openPage(context, browser, pathToFileURL(path).href);
  await page.evaluate("window.print = () => {}");
  await page.getByRole("button", { name: "Print" }).click();
  await page.emulateMedia({ media: "print" });
  return [report, await Promise.all([page, report].map((view) => view.innerText("body")))];
}

test("the reports of the loser and the winner differ, and a file says that it lacks the close", async (context) => {
  for (const [{ entry }, expectedText, expectedStanding] of [
    [loser, /Lost the lead[^]*lost At its latest slot/, /^the bid lost: .* bid of 900 in slot/],
    [winner, /Won\s+It was the leading bid[^]*won At its latest slot/, /^the bid won/],
  ] as const) {
    const page = await verifyOnline(context, `message/${entry.messageId}`);
    const title = entry === winner.entry ? "Won" : "Lost the lead";
    // The page's own headline, and that of the verdict.
    await page.locator("strong").getByText(title, { exact: true }).nth(1).waitFor();
    const [report, texts] = await exportReport(context, page);
    for (const text of texts) assert.match(text, expectedText);
    await saveScreenshot(report, `report-of-slot-${entry.slot}`);
    for (const command of [["verify"], ["dispute", "export", "--out", bundlePath]]) {
      const { standing = "" } = await runAccount(...command, "--message", entry.messageId);
      assert.match(standing, expectedStanding);
    }

    const { outcomes, omissions } = await runAccount("verify", "--file", bundlePath);
    assert.match(outcomes.join("\n"), /took the lead in slot \d+, which does not mean that it won/);
    assert.match(omissions.join("\n"), /slots of this process after \d+, such as .* its winner/);
    const filePage = await verifyFile(context, await readFile(bundlePath));
    assert.equal(await filePage.locator(".success", { hasText: "Took the lead" }).count(), 0);
    for (const text of (await exportReport(context, filePage))[1])
      assert.match(text, /does not mean that it won[^]*does not cover[^]*its winner/);
  }
});

test("rejected bids are no rivals, and hide none", async (context) => {
  const { messageId } = winner.entry;
  const slots = rejected.map(({ entry }) => Number(entry.slot));
  const online = await runAccount("verify", "--message", messageId);
  const offline = await runAccount(
    "dispute",
    "export",
    "--message",
    messageId,
    "--out",
    bundlePath,
  );
  assert.deepEqual([online.rejected_slots, offline.rejected_slots], [slots, slots.slice(0, -1)]);
  assert.deepEqual(
    online.rivals.map(({ slot }) => BigInt(slot)),
    [loser.entry.slot],
  );
  assert.deepEqual(
    offline.rivals.map(({ outcome }) => outcome),
    ['"leading", in slot 4'],
  );

  const page = await openPage(context, browser, `${url}#/message/${messageId}`);
  await page.getByText(`are no rivals: ${slots.join(", ")}.`).waitFor();
  await saveScreenshot(page, "rivals");
  const filePage = await verifyFile(context, await readFile(bundlePath));
  await filePage.getByText(`are no rivals: ${slots.slice(0, -1).join(", ")}.`).waitFor();
  for (const view of [page, filePage]) {
    await view.getByRole("row", { name: /before.*amount 200.*took the lead/ }).waitFor();
    assert.equal(await view.getByRole("row", { name: /amount (0|2,000|5,000)/ }).count(), 0);
  }
});

test("a bid without an escrow account, or that the auction refuses, did not count", async (context) => {
  const market = await createMarket(client);
  const bid = encodeBid({ ...market.escrow, openingBalance: 1n }, 950n);
  const unbacked = await client.settleMessage(market.bidder, market.auction, bid);
  for (const [cascade, title] of [
    [unbacked, "No escrow account"],
    [rejected[1], "Rejected"],
  ] as const) {
    const messageId = cascade?.entry.messageId ?? "";
    const page = await openPage(context, browser, `${url}#/message/${messageId}`);
    assert.match(
      await page.locator(".failure.notice", { hasText: title }).innerText(),
      /did not count/,
    );
    const { outcomes } = await runAccount("verify", "--message", messageId);
    assert.match(outcomes.join("\n"), /the bid did not count/);
  }
});

test("the bundle of a later message has the bid, and a file without it says so", async (context) => {
  const third = winner.messages.find(({ depth }) => depth === 3)?.messageId ?? "";
  const page = await verifyOnline(context, `message/${third}`);
  await page.getByText("This message is part of the cascade of").waitFor();
  await page.getByRole("status").getByText(`key ${bidder.publicKey}`).first().waitFor();
  await saveDownload(page, "Download bundle", bundlePath);
  const file = await readFile(bundlePath);
  const verdict = await verifyProofFile(cluster.genesis, file);
  assert(verdict.kind === "cascade");
  assert.deepEqual(
    [verdict.evidence.entry.messageId, verdict.messages.length],
    [winner.entry.messageId, winner.messages.length],
  );

  // Anyone can write a valid file for a part of a cascade.
  const decoded = decode(proofFileCodec, file);
  assert(decoded.proof.kind === "cascade");
  decoded.proof.messages = verdict.messages.slice(2).map(({ entry }) => entry.messageId);
  const part = encode(proofFileCodec, decoded);
  await writeFile(bundlePath, part);
  const { omissions, outcomes } = await runAccount("verify", "--file", bundlePath);
  assert.match(omissions[0] ?? "", /^the start of the cascade: this is only a part/);
  assert.match(outcomes.at(-1) ?? "", /^this part is settled/);
  for (const text of (await exportReport(context, await verifyFile(context, part)))[1])
    assert.match(text, /Only a part of a cascade[^]*This part of the cascade settled/);
});

test("the bundle of a bid's slot says that it lacks the bid's cascade", async (context) => {
  const file = await client.downloadBundle(auction, winner.entry.slot);
  await writeFile(bundlePath, file);
  const expected = /became of the messages that this slot sent \(1\)/;
  assert.match((await runAccount("verify", "--file", bundlePath)).omissions.join(), expected);
  await (await verifyFile(context, file)).getByText(expected).waitFor();
});

test("long payloads, outputs and keys are whole on paper, in a saved report and in verify", async (context) => {
  const { process } = await client.spawnProcess(bidder, await readModule("stress"));
  const [rival, text] = [SecretKey.generate(), `${"long text ".repeat(300)}last words`];
  await client.sendMessage(rival, process, `echo ${text} of the rival`);
  const { entry } = await client.settleMessage(bidder, process, `echo ${text}`);
  const page = await verifyOnline(context, `message/${entry.messageId}`);
  assert.doesNotMatch(await page.innerText("body"), /last words/);
  const [report, texts] = await exportReport(context, page);
  for (const reportText of texts) {
    for (const expected of [
      `“echo ${text}”`,
      `“${text}”`,
      `${text} of the rival”`,
      rival.publicKey,
    ])
      assert(reportText.includes(expected), `the report lacks ${expected.slice(0, 64)}`);
  }
  for (const view of [page, report]) {
    const areClipped = await view
      .locator(".report .long-text")
      .evaluateAll((elements) => elements.map((text) => text.scrollHeight > text.clientHeight));
    assert(areClipped.length > 0 && !areClipped.includes(true));
  }
  const { content, outcomes } = await runAccount("verify", "--message", entry.messageId);
  assert.equal(content, `the text "echo ${text}"`);
  assert.match(outcomes[0] ?? "", /\.\.\. \(3010 bytes\), in slot 3$/);
});

test("the repository's copy and verify decode any module through its description", async (context) => {
  // A custom section gives the module a hash that no example has.
  const module = Uint8Array.from([...(await readModule("price-bot")), 0, 2, 1, 120]);
  const { process } = await client.spawnProcess(bidder, module, { payload: Uint8Array.of(0) });
  const { entry } = await client.settleMessage(bidder, process, Uint8Array.of(0, 77));
  const file = await client.downloadCascadeBundle(entry.messageId);
  await writeFile(bundlePath, file);
  const json = JSON.stringify((await runAccount("verify", "--file", bundlePath)).payload_json);
  assert.match(json, /^{"QuoteRequest":.*77/);
  const copyUrl = pathToFileURL(join(REPOSITORY_DIRECTORY, "crates/gateway/assets/explorer.html"));
  for (const page of [
    await verifyFile(context, file, copyUrl.href),
    await openPage(context, browser, `${url}#/message/${entry.messageId}`),
    await openPage(context, browser, `${url}#/process/${process}`),
  ])
    await page.getByText(json).first().waitFor();
  const bidFile = await client.downloadCascadeBundle(winner.entry.messageId);
  const page = await verifyFile(context, bidFile, copyUrl.href);
  await page.getByText('{"Bid":{"amount":"900"').first().waitFor();
  await saveScreenshot(page, "repository-copy");
});

test("dispute check names the units that it could not check", async () => {
  const units = cluster.nodes.filter(({ name }) => name.startsWith("compute"));
  for (const { pid } of units) process.kill(pid, "SIGKILL");
  const { exitCode, stdout } = await cluster.runCommand("dispute", "check", auction);
  assert.equal(exitCode, 3);
  const result = JSON.parse(stdout) as { agreeing_units: number[]; unchecked_units: number[] };
  assert.deepEqual([result.agreeing_units.length, result.unchecked_units.length], [0, 3]);
});
