/** What a bidder sees and can prove. */

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { pathToFileURL } from "node:url";
import { encodeBid } from "@veract/sdk/market";
import type { Locator, Page } from "playwright-core";
import { ALTERATIONS } from "../../sdk/typescript/test/support/alterations.js";
import { createMarket, TestCluster } from "../../sdk/typescript/test/support/cluster.js";
import { readModule } from "../../sdk/typescript/test/support/fixtures.js";
import {
  dropFile,
  INSECURE_HOST,
  launchBrowser,
  openPage,
  saveDownload,
  saveScreenshot,
  waitUntilLoaded,
} from "./browser.js";

const browser = await launchBrowser();
after(() => browser.close());
const cluster = await TestCluster.start();
after(() => cluster.stop());
const client = await cluster.connectClient();
const { bidder, escrow, auction } = await createMarket(client);
const placeBid = async (amount: bigint) =>
  (await client.settleMessage(bidder, auction, encodeBid(escrow, amount))).entry;
const [overtakenBid, bid, lowBid, unfundedBid] = [
  await placeBid(200n),
  await placeBid(1250n),
  await placeBid(300n),
  await placeBid(2_000_000_000_000n),
];
const url = `${cluster.getNode("scheduler-0").http_url}/`;

async function assertInViewport(page: Page, locator: Locator): Promise<void> {
  const [box, viewport] = [await locator.boundingBox(), page.viewportSize()];
  assert(box && viewport);
  assert(box.y >= 0 && box.y + box.height <= viewport.height, `it is at y = ${box.y}`);
}

test("every node serves the explorer under a strict policy", async () => {
  for (const node of cluster.nodes) {
    const response = await fetch(node.http_url);
    assert.equal(response.headers.get("content-security-policy"), "frame-ancestors 'none'");
    assert.match(await response.text(), /content="default-src 'none'; script-src 'sha256-/);
  }
});

test("a visitor opens a settled bid from the network page and verifies it", async (context) => {
  const page = await openPage(context, browser, url);
  await page.getByText("healthy").waitFor();
  await saveScreenshot(page, "network");
  await page.getByRole("link", { name: "auction" }).click();
  await page.getByRole("link", { name: "Bid, amount 1,250" }).click();
  await page
    .getByText(/It settled with 12 messages\. The last was scheduled [\d.]+ m?s after/)
    .waitFor();
  await page.getByText("still leading").waitFor();
  await page.getByText(/slot 6; scheduler-\d signed the slot/).waitFor();
  const cascade = page.getByRole("region", { name: "Cascade" });
  for (const role of ["bidder's escrow", "seller's escrow"])
    await cascade.getByRole("link", { name: role }).first().waitFor();
  assert.equal(await cascade.getByRole("cell", { name: "success" }).count(), 12);
  await saveScreenshot(page, "explorer");
  await page.getByRole("button", { name: "Verify" }).click();
  await page.getByText("Verified at trust level: full").waitFor();
  await saveScreenshot(page, "verified-bid");
});

test("an overtaken, an outbid and an unfunded bid differ in words and colour", async (context) => {
  for (const [{ messageId }, title, tone] of [
    [lowBid, "Outbid", "warning"],
    [unfundedBid, "Unfunded", "failure"],
    [overtakenBid, "outbid since", "warning"],
  ] as const) {
    const page = await openPage(context, browser, `${url}#/message/${messageId}`);
    await page.locator(`.${tone}`, { hasText: title }).waitFor();
    await saveScreenshot(page, title);
  }
});

test("the keyboard reaches Verify at once, and the verdict is in view", async (context) => {
  for (const id of [bid.messageId, auction]) {
    const page = await openPage(context, browser, url);
    for (let count = 0; count < 4; count++) await page.keyboard.press("Tab");
    await page.keyboard.type(`${id}\n`);
    await page.getByRole("button", { name: "Verify" }).waitFor();
    await waitUntilLoaded(page);
    await page.keyboard.press("Tab");
    await page.keyboard.press("Enter");
    await page.getByText("Verified at trust level").waitFor();
    await assertInViewport(page, page.getByText("Verified at trust level"));
  }
});

test("the keyboard alone opens and verifies an earlier slot", async (context) => {
  const page = await openPage(context, browser, `${url}#/process/${auction}`);
  await page.getByRole("button", { name: "Verify" }).focus();
  for (let count = 0; count < 3; count++) await page.keyboard.press("Tab");
  await page.keyboard.type("5\n");
  const { stateRoot } = await client.readState(auction, { slot: 5n });
  await page.getByText(stateRoot).waitFor();
  await saveScreenshot(page, "process");
  for (let count = 0; count < 3; count++) await page.keyboard.press("Shift+Tab");
  await page.keyboard.press("Enter");
  await page.getByRole("status").getByText(stateRoot).waitFor();
});

test("a saved copy verifies a bundle offline, and refuses an altered one", async (context) => {
  const [bundlePath, copyPath] = [
    join(cluster.directory, "auction.bundle"),
    join(cluster.directory, "copy.html"),
  ];
  const onlinePage = await openPage(context, browser, `${url}#/process/${auction}`);
  await saveDownload(onlinePage, "Download bundle", bundlePath);
  await onlinePage.getByRole("link", { name: "Verify a file" }).click();
  await saveDownload(onlinePage, "Save a copy", copyPath);
  const bundle = await readFile(bundlePath);

  const page = await openPage(context, browser, pathToFileURL(copyPath).href, { offline: true });
  await dropFile(page, bundle);
  await page.getByText("Choose a genesis file or enter a network id.").waitFor();
  await page.getByLabel("Network id").fill("00".repeat(32));
  await page.getByText("does not hold the genesis").waitFor();
  await page.getByLabel("Network id").fill(client.registry.networkId);
  await page.getByText("Verified at trust level: full").waitFor();

  await page.reload();
  await page.getByLabel("Genesis file").setInputFiles(cluster.networkFile);
  await dropFile(page, bundle);
  await page.getByText("Verified at trust level: full").waitFor();
  await dropFile(page, ALTERATIONS["missing zlib checksum"](bundle));
  await page.getByText("The file is incomplete, damaged or altered").waitFor();
  assert.doesNotMatch(await page.getByRole("status").innerText(), /zlib/);
  await dropFile(page, ALTERATIONS["state root"](bundle));
  await page.getByText("The state that the file claims").waitFor();
  await page.getByText("Technical details").click();
  assert.match(await page.getByRole("status").innerText(), /replayed state root/);
  await saveScreenshot(page, "file");
});

test("one file proves a bid, and its report can be saved and printed", async (context) => {
  const [bundlePath, reportPath] = [
    join(cluster.directory, "bid.bundle"),
    join(cluster.directory, "report.html"),
  ];
  const page = await openPage(context, browser, `${url}#/message/${lowBid.messageId}`);
  await saveDownload(page, "Download bundle", bundlePath);
  await page.getByRole("link", { name: "Verify a file" }).click();
  await page.getByLabel("Genesis file").setInputFiles(cluster.networkFile);
  await page.context().setOffline(true);
  await dropFile(page, await readFile(bundlePath));
  await saveDownload(page, "Save report", reportPath);
  const report = await openPage(context, browser, pathToFileURL(reportPath).href);
  await saveScreenshot(report, "report");
  await page.evaluate("window.print = () => {}");
  await page.getByRole("button", { name: "Print" }).click();
  await page.emulateMedia({ media: "print" });
  for (const text of await Promise.all(
    [page, report].map((view) => view.locator("body").innerText()),
  )) {
    for (const expected of [
      `key ${bidder.publicKey}`,
      "Bid, amount 300",
      "Outbid",
      "Bid, amount 1,250",
      "majority of storage nodes",
    ])
      assert(text.includes(expected), `${expected} is missing from ${text}`);
    assert.match(text, /slot 10; scheduler-\d signed/);
    assert.doesNotMatch(text, /Drop a bundle|Save report/);
  }
});

test("payloads stay text in pages and reports, and a worker replays a stack overflow", async (context) => {
  const { process } = await client.spawnProcess(bidder, await readModule("stress"));
  const payload = "echo <img src=x><b>bold</b>";
  await client.sendMessage(bidder, process, payload);
  await client.settleMessage(bidder, process, "recurse 1000000");
  const page = await openPage(context, browser, `${url}#/process/${process}`);
  await page.getByText(payload).waitFor();
  await page.getByLabel("Level").selectOption("full");
  await page.getByRole("button", { name: "Verify" }).click();
  await page.getByRole("status").getByText("stack overflow").waitFor();
  const reportPath = join(cluster.directory, "stress.html");
  await saveDownload(page, "Save report", reportPath);
  const report = await openPage(context, browser, pathToFileURL(reportPath).href);
  await report.getByText(payload).waitFor();
  for (const view of [page, report]) assert.equal(await view.locator("img, b").count(), 0);
});

test("a phone shows every column of every page", async (context) => {
  const paths = {
    network: "",
    process: `process/${auction}`,
    message: `message/${bid.messageId}`,
    file: "file",
  };
  for (const [name, path] of Object.entries(paths)) {
    const options = { viewport: { width: 360, height: 700 }, colorScheme: "dark" } as const;
    const page = await openPage(context, browser, `${url}#/${path}`, options);
    if (name === "message") await page.getByText("still leading").waitFor();
    await saveScreenshot(page, `narrow-${name}`);
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360, name);
    const hiddenCells = await page
      .locator("td:not(:has(.timeline-track))")
      .evaluateAll((cells) =>
        cells
          .filter(
            (cell) =>
              cell.hasChildNodes() &&
              (!cell.checkVisibility() || cell.getBoundingClientRect().right > 360),
          )
          .map((cell) => cell.textContent),
      );
    assert.deepEqual(hiddenCells.filter(Boolean), [], name);
  }
});

test("a bid verifies over plain HTTP, where the browser has no WebCrypto", async (context) => {
  const page = await openPage(
    context,
    browser,
    `http://${INSECURE_HOST}:${new URL(url).port}/#/message/${bid.messageId}`,
  );
  assert.equal(await page.evaluate(() => "subtle" in crypto), false);
  await page.getByRole("button", { name: "Verify" }).click();
  await page.getByText("Verified at trust level: full").waitFor();
});

test("slot 0 shows the first slot", async (context) => {
  const page = await openPage(context, browser, `${url}#/process/${auction}/0`);
  await page.getByText("Slots start at 1").waitFor();
  await page.getByText("State at slot 1", { exact: true }).waitFor();
});

test("a malformed address is explained", async (context) => {
  const page = await openPage(context, browser, `${url}#/process/${auction}/abc`);
  await page.getByText("A slot is a whole number from 1.").waitFor();
  await page.goto(`${url}#/message/abc`);
  await page.getByText("A message id has 64 hexadecimal digits.").waitFor();
});
