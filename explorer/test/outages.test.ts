/** What pages say while messages are held, nodes fail or the network is restored. The tests run in order. */

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { pathToFileURL } from "node:url";
import { encodeBid } from "@veract/sdk/market";
import { HistoryChangedError, SecretKey, verifyProofFileOnline } from "@veract/sdk";
import { createMarket, TestCluster } from "../../sdk/typescript/test/support/cluster.js";
import { readModule } from "../../sdk/typescript/test/support/fixtures.js";
import { dropFiles, launchBrowser, openPage, saveDownload, saveScreenshot } from "./browser.js";

const browser = await launchBrowser();
after(() => browser.close());
const cluster = await TestCluster.start();
after(() => cluster.stop());
const client = await cluster.connectClient();
const url = `${cluster.getNode("scheduler-0").http_url}/`;
const { operator, bidder, escrow, auction } = await createMarket(client);
const settledBid = (await client.settleMessage(bidder, auction, encodeBid(escrow, 100n))).entry;

function signalNodes(prefix: string, signal: NodeJS.Signals): void {
  for (const { name, pid } of cluster.nodes) if (name.startsWith(prefix)) process.kill(pid, signal);
}

test("a saved answer shows its query and output", async (context) => {
  const key = SecretKey.generate();
  const { process } = await client.spawnProcess(key, await readModule("counter"));
  const page = await openPage(context, browser, `${url}#/file`);
  await page.getByLabel("Network id").fill(client.registry.networkId);
  await dropFiles(page, { "count.answer": await client.downloadAnswer(process, "how many") });
  const report = page.locator(".report", { hasText: "Valid answer" });
  assert.match((await report.textContent()) ?? "", /Query“how many”.*Output“0”Signed bycompute-/);
});

test("a bid that a pause holds names the paused process", async (context) => {
  const scope = { kind: "process", process: escrow.process } as const;
  await client.pause(operator, scope);
  const { messageId } = await client.sendMessage(bidder, auction, encodeBid(escrow, 200n));
  const page = await openPage(context, browser, `${url}#/message/${messageId}`);
  await page.getByRole("heading", { name: "held" }).waitFor();
  await page.getByText(/Process escrow .* is paused/).waitFor();
  assert.equal(await page.locator(".failure").count(), 0);
  await saveScreenshot(page, "held");
  await client.resume(operator, scope);
  await page.getByText("still leading").waitFor();
  assert.equal(await page.getByText("is paused").count(), 0);
});

test("the verdict and the download of a held bid name the pause without a timeout", async (context) => {
  const scope = { kind: "process", process: escrow.process } as const;
  await client.pause(operator, scope);
  context.after(() => client.resume(operator, scope));
  const { messageId } = await client.sendMessage(bidder, auction, encodeBid(escrow, 205n));
  const page = await openPage(context, browser, `${url}#/message/${messageId}`);
  await page.getByRole("heading", { name: "held" }).waitFor();
  for (const [index, name] of ["Verify", "Download bundle"].entries()) {
    await page.getByRole("button", { name }).click();
    await page.getByText("A pause holds a message").nth(index).waitFor({ timeout: 15_000 });
  }
});

test("a held bid is not settled by a later response with fewer results", async (context) => {
  const scope = { kind: "process", process: escrow.process } as const;
  await client.pause(operator, scope);
  const { messageId } = await client.sendMessage(bidder, auction, encodeBid(escrow, 210n));
  const page = await openPage(context, browser, `${url}#/message/${messageId}`);
  await page.getByRole("heading", { name: "held" }).waitFor();
  const isCascade = (url: URL) => url.pathname.endsWith(`${messageId}/cascade`);
  // The page sends the second request only after it has shown the first response.
  const secondRequest = new Promise<void>((resolve) => {
    let requestCount = 0;
    void page.route(isCascade, async (route) => {
      const json = (await (await route.fetch()).json()) as object;
      await route.fulfill({ json: { ...json, results_proof: Buffer.alloc(4).toString("base64") } });
      if (++requestCount === 2) resolve();
    });
  });
  const settled = page.getByRole("heading", { name: "settled" });
  const settlement = settled.waitFor({ timeout: 60_000 });
  await Promise.race([secondRequest, settlement]);
  const settledCount = await settled.count();
  await page.unrouteAll({ behavior: "wait" });
  await client.resume(operator, scope);
  assert.equal(settledCount, 0);
  await settlement;
});

test("a settled bid is not in progress while its results are unavailable", async (context) => {
  signalNodes("compute", "SIGSTOP");
  context.after(() => signalNodes("compute", "SIGCONT"));
  const page = await openPage(context, browser, `${url}#/message/${settledBid.messageId}`);
  await page.getByText(/Messages cannot settle/).waitFor();
  await page.getByText(/signed the slot/).waitFor();
  await page.getByText("may have settled already").waitFor();
  assert.doesNotMatch(
    await page.innerText("body"),
    /in progress|No outcome yet|pending|not answer/,
  );
  await saveScreenshot(page, "unknown-outcome");
  signalNodes("compute", "SIGCONT");
  await page.getByRole("heading", { name: "settled" }).waitFor();
});

test("a frozen node's page stops being healthy within 5 s, and links to the others", async (context) => {
  const page = await openPage(context, browser, url, { viewport: { width: 360, height: 700 } });
  const healthy = page.getByRole("heading", { name: "healthy" });
  await healthy.waitFor();
  signalNodes("scheduler-0", "SIGSTOP");
  context.after(() => signalNodes("scheduler-0", "SIGCONT"));
  const notice = page.getByRole("alert");
  await notice.getByText("This node does not answer").waitFor({ timeout: 5000 });
  assert(await healthy.isHidden());
  assert.equal(await notice.getByRole("link").count(), cluster.nodes.length - 1);
  const link = notice.getByRole("link", { name: "storage-1" });
  assert.equal(await link.getAttribute("href"), `${cluster.getNode("storage-1").http_url}/`);
  assert.doesNotMatch(await page.innerText("body"), /working/);
  if (process.env.SCREENSHOT_DIRECTORY)
    await page.screenshot({ path: `${process.env.SCREENSHOT_DIRECTORY}/narrow-frozen.png` });
  signalNodes("scheduler-0", "SIGCONT");
  await healthy.waitFor();
  assert.equal(await notice.innerText(), "");
});

test("a page shows no health while its probes fail, although other requests succeed", async (context) => {
  const page = await openPage(context, browser, url);
  const healthy = page.getByRole("heading", { name: "healthy" });
  await healthy.waitFor();
  await page.route(`${url}health`, (route) => route.abort());
  await page.getByText("This node does not answer").waitFor();
  // The observer runs after each change, so it also sees a heading that a later probe removes.
  const isShown = await page.evaluate(
    () =>
      new Promise((resolve) => {
        new MutationObserver(() => {
          const heading = document.querySelector("h1");
          if (heading) resolve(heading.checkVisibility());
        }).observe(document.body, { childList: true, subtree: true });
      }),
  );
  assert.equal(isShown, false);
  await page.unroute(`${url}health`);
  await healthy.waitFor();
});

test("a page is not healthy once its assessment has expired", async (context) => {
  const page = await openPage(context, browser, url);
  await page.getByRole("heading", { name: "healthy" }).waitFor();
  await page.route("**/v1/health", () => undefined);
  await page.getByRole("heading", { name: "waiting for nodes" }).waitFor();
});

test("a page is not healthy beside a lane without a leader", async (context) => {
  const page = await openPage(context, browser, url);
  await page.getByRole("heading", { name: "healthy" }).waitFor();
  // The assessment lags behind the lanes for a few seconds. This keeps it there.
  const json = { ...((await (await fetch(`${url}v1/health`)).json()) as object), ttl_ms: 600_000 };
  await page.route("**/v1/health", (route) => route.fulfill({ json }));
  for (const name of ["storage-0", "storage-1"]) signalNodes(name, "SIGSTOP");
  context.after(() => signalNodes("storage", "SIGCONT"));
  await page.getByText("The storage tier has no quorum").waitFor();
  assert.doesNotMatch(await page.getByRole("heading", { level: 1 }).innerText(), /healthy/);
});

test("every open page says that a restore has changed the history", async (context) => {
  const key = SecretKey.generate();
  const { process } = await client.spawnProcess(key, await readModule("counter"));
  const restoreNetwork = await cluster.backUp();
  const { messageId } = await client.sendMessage(key, process, "");
  const page = await openPage(context, browser, `${url}#/process/${process}`);
  await page.getByText("Slots 1 to 2 of 2").waitFor();
  const pinnedPage = await openPage(context, browser, `${url}#/process/${process}/1`);
  await pinnedPage.getByText("State at slot 1").waitFor();
  const messagePage = await openPage(context, browser, `${url}#/message/${messageId}`);
  await messagePage.getByText("settled", { exact: true }).first().waitFor();
  const lostBundle = await client.downloadBundle(process, 2n);
  await restoreNetwork();
  for (const shownPage of [page, pinnedPage, messagePage])
    await shownPage.getByText("The history of this network has changed").waitFor();
  await page.getByRole("button", { name: "Show the current history" }).click();
  await page.getByText("Slots 1 to 1 of 1").waitFor();
  await page.getByRole("link", { name: "Verify a file" }).click();
  await page.getByLabel("Network id").fill(client.registry.networkId);
  await dropFiles(page, { "lost.bundle": lostBundle });
  await page.getByText("a history that has ended").waitFor();
});

test("a file is of an ended history although its registry is as long as the current one", async (context) => {
  const [key, writer] = [SecretKey.generate(), await cluster.connectClient()];
  const { process } = await writer.spawnProcess(key, await readModule("counter"));
  const restoreNetwork = await cluster.backUp();
  // Each module is one registry record.
  for (let index = 0; index < 8; index++) {
    const customSection = Uint8Array.of(0, 3, 1, 0x61, index);
    await writer.uploadModule(Buffer.concat([await readModule("counter"), customSection]));
  }
  await writer.settleMessage(key, process, "");
  const lostBundle = await writer.downloadBundle(process, 2n);
  await restoreNetwork({ losesRegistryFiles: true });
  const reader = await cluster.connectClient();
  await reader.settleMessage(key, process, "");
  assert((await reader.refreshRegistry()).recoveryVersion <= writer.registry.version);
  const page = await openPage(context, browser, `${url}#/process/${process}`);
  await page.getByText("Attested by").waitFor();
  await page.getByRole("link", { name: "Verify a file" }).click();
  await page.getByLabel("Network id").fill(client.registry.networkId);
  await dropFiles(page, { "lost.bundle": lostBundle });
  await page.getByText("a history that has ended").waitFor();
  await dropFiles(page, { "current.bundle": await reader.downloadBundle(process, 2n) });
  await page.locator(".report", { hasText: "current.bundle" }).waitFor();
  assert.equal(await page.getByText("a history that has ended").count(), 0);
});

test("no file that a restore has erased is valid, however its page was opened", async (context) => {
  const [key, writer] = [SecretKey.generate(), await cluster.connectClient()];
  const { process } = await writer.spawnProcess(key, await readModule("counter"));
  const keptBundle = await writer.downloadBundle(process, 1n);
  const restoreNetwork = await cluster.backUp();
  const path = join(cluster.directory, "lost.assignment");
  const keyFile = join(cluster.directory, "administrator.key");
  const sent = await cluster.runCommand("send", process, "--key", keyFile, "--out", path);
  const { message_id: messageId } = JSON.parse(sent.stdout) as { message_id: string };
  const files = {
    "lost.assignment": await readFile(path),
    "lost.bundle": await writer.downloadBundle(process, 2n),
    "lost-cascade.bundle": await writer.downloadCascadeBundle(messageId),
    "kept.bundle": keptBundle,
  };
  const openFiles = async (pageUrl: string) => {
    const page = await openPage(context, browser, pageUrl);
    await page.getByLabel("Network id").fill(client.registry.networkId);
    await dropFiles(page, files);
    return page;
  };
  const earlierPage = await openFiles(`${url}#/file`);
  await earlierPage.locator(".success", { hasText: "All 4 files are valid" }).waitFor();
  assert.equal((await verifyProofFileOnline(writer, keptBundle)).history, "current");
  const copyPath = join(cluster.directory, "explorer.html");
  await saveDownload(earlierPage, "Save a copy", copyPath);
  await restoreNetwork();

  for (const page of [earlierPage, await openFiles(`${url}#/file`)]) {
    await page.getByText("Not valid or not checked: 3 of 4 files").waitFor();
    assert.equal(await page.getByText("Not in the current history").count(), 3);
    assert.equal(await page.getByText("The current history has kept").count(), 1);
    assert.equal(await page.locator(".notice.success").count(), 0);
  }
  const copy = await openFiles(pathToFileURL(copyPath).href);
  await copy.getByText("All 4 files are valid").waitFor();
  assert.equal(await copy.getByText("Later restores are not covered").count(), 4);
  assert.equal(await copy.locator(".notice.success").count(), 0);

  const reader = await cluster.connectClient();
  // Another message takes the lost slot.
  await reader.sendMessage(key, process, "other");
  for (const [name, file] of Object.entries(files)) {
    const verification = verifyProofFileOnline(reader, file);
    if (name.startsWith("lost")) await assert.rejects(verification, HistoryChangedError, name);
    else assert.equal((await verification).history, "kept");
  }
});

test("a file that an undetected rollback of all hosts has erased is not valid", async (context) => {
  const [key, writer] = [SecretKey.generate(), await cluster.connectClient()];
  const { process } = await writer.spawnProcess(key, await readModule("counter"));
  const rollBack = await cluster.createSnapshot();
  await writer.settleMessage(key, process, "lost");
  const files = {
    "kept.bundle": await writer.downloadBundle(process, 1n),
    "lost.bundle": await writer.downloadBundle(process, 2n),
  };
  await rollBack();
  const page = await openPage(context, browser, `${url}#/file`);
  await page.getByLabel("Network id").fill(client.registry.networkId);
  await dropFiles(page, files);
  await page.getByText("Not valid or not checked: 1 of 2 files").waitFor();
  assert.equal(await page.getByText("Not in the current history").count(), 1);
  assert.equal(await page.getByText("It is of the network's current history").count(), 1);
});

test("a page says that another network has taken its node's address", async (context) => {
  const page = await openPage(context, browser, url);
  await page.route("**/v1/registry*", async (route) => {
    const json = (await (await route.fetch()).json()) as object;
    await route.fulfill({ json: { ...json, network_id: "00".repeat(32) } });
  });
  await page.getByText("The history of this network has changed").waitFor();
  await page.unrouteAll({ behavior: "ignoreErrors" });
});
