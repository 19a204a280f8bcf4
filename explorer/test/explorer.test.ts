import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { pathToFileURL } from "node:url";
import { encodeBid } from "@veract/sdk/market";
import { ALTERATIONS } from "../../sdk/typescript/test/support/alterations.js";
import { createMarket, TestCluster } from "../../sdk/typescript/test/support/cluster.js";
import { readModule } from "../../sdk/typescript/test/support/fixtures.js";
import {
  dropFile,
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
await client.settleMessage(bidder, auction, encodeBid(escrow, 200n));
const { entry: bid } = await client.settleMessage(bidder, auction, encodeBid(escrow, 250n));
const url = `${cluster.getNode("scheduler-0").http_url}/`;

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
  await page.getByRole("link", { name: "Bid" }).first().click();
  await page.getByText(bid.messageId).waitFor();
  await waitUntilLoaded(page);
  assert.equal(await page.getByRole("cell", { name: "success" }).count(), 12);
  await page.getByRole("button", { name: "Verify" }).click();
  await page.getByText("Verified at trust level: full").waitFor();
  await saveScreenshot(page, "explorer");
});

test("the keyboard alone opens and verifies an earlier slot", async (context) => {
  const page = await openPage(context, browser, url);
  for (let count = 0; count < 4; count++) await page.keyboard.press("Tab");
  await page.keyboard.type(`${auction}\n`);
  await page.getByRole("heading", { name: "State at slot 9" }).waitFor();
  await page.keyboard.press("Tab");
  await page.keyboard.type("5\n");
  const { stateRoot } = await client.readState(auction, { slot: 5n });
  await page.getByText(stateRoot).waitFor();
  for (let count = 0; count < 6; count++) await page.keyboard.press("Tab");
  await page.keyboard.press("Enter");
  await page.getByRole("status").getByText(stateRoot).waitFor();
  await saveScreenshot(page, "process");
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
  const enterNetworkId = async (networkId: string) => {
    await page.getByLabel("Network id").fill(networkId);
    await page.keyboard.press("Enter");
  };
  await enterNetworkId("00".repeat(32));
  await page.getByText("does not hold the genesis").waitFor();
  await enterNetworkId(client.registry.networkId);
  await page.getByText("Verified at trust level: full").waitFor();

  await page.reload();
  await page.getByLabel("Genesis file").setInputFiles(cluster.networkFile);
  await dropFile(page, bundle);
  await page.getByText("Verified at trust level: full").waitFor();
  await dropFile(page, ALTERATIONS["state root"](bundle));
  await page.getByText("Verification failed").waitFor();
  assert.match(await page.getByRole("status").innerText(), /replayed state root/);
  await saveScreenshot(page, "file");
});

test("payloads render as text, and a worker replays a stack overflow", async (context) => {
  const { process } = await client.spawnProcess(bidder, await readModule("stress"));
  const payload = "echo <img src=x><b>bold</b>";
  await client.sendMessage(bidder, process, payload);
  await client.settleMessage(bidder, process, "recurse 1000000");
  const page = await openPage(context, browser, `${url}#/process/${process}`);
  await page.getByText(payload).waitFor();
  assert.equal(await page.locator("img, b").count(), 0);
  await page.getByLabel("Level").selectOption("full");
  await page.getByRole("button", { name: "Verify" }).click();
  await page.getByRole("status").getByText("stack overflow").waitFor();
});

test("no page overflows a narrow screen", async (context) => {
  for (const [name, path] of Object.entries({
    network: "",
    process: `process/${auction}`,
    message: `message/${bid.messageId}`,
    file: "file",
  })) {
    const page = await openPage(context, browser, `${url}#/${path}`, {
      viewport: { width: 360, height: 700 },
      colorScheme: "dark",
    });
    await saveScreenshot(page, `narrow-${name}`);
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360, name);
  }
});
