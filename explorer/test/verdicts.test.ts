/** A verdict names its input, and ends when the input changes. */

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test, type TestContext } from "node:test";
import { pathToFileURL } from "node:url";
import { SecretKey } from "@veract/sdk";
import type { Page } from "playwright-core";
import { TestCluster } from "../../sdk/typescript/test/support/cluster.js";
import { readModule } from "../../sdk/typescript/test/support/fixtures.js";
import {
  chooseFile,
  dropFiles,
  launchBrowser,
  openPage,
  saveDownload,
  saveScreenshot,
} from "./browser.js";

const browser = await launchBrowser();
after(() => browser.close());
const cluster = await TestCluster.start();
after(() => cluster.stop());
const client = await cluster.connectClient();
const { process } = await client.spawnProcess(SecretKey.generate(), await readModule("counter"));
const bundle = await client.downloadBundle(process);
const truncatedBundle = bundle.subarray(0, -100);
const url = `${cluster.getNode("scheduler-0").http_url}/`;
const VERIFIED = "Verified at trust level";

async function openFilePage(context: TestContext): Promise<Page> {
  const page = await openPage(context, browser, `${url}#/file`);
  await page.getByLabel("Network id").fill(client.registry.networkId);
  return page;
}

test("a file that is chosen again is verified again", async (context) => {
  const page = await openFilePage(context);
  const path = join(cluster.directory, "counter.bundle");
  await writeFile(path, bundle);
  await chooseFile(page, 1, path);
  await page.getByText(VERIFIED).waitFor();
  await writeFile(path, truncatedBundle);
  await chooseFile(page, 1, path);
  await page.getByText("Verification failed").waitFor();
  assert.equal(await page.getByText(VERIFIED).count(), 0);
  const verdict = await page.getByRole("status").innerText();
  assert(verdict.includes("counter.bundle"), verdict);
  assert(verdict.includes(createHash("sha256").update(truncatedBundle).digest("hex")), verdict);
});

test("each of several files gets a verdict under its own name", async (context) => {
  const page = await openFilePage(context);
  await dropFiles(page, { "good.bundle": bundle, "<b>bad\u202e.bundle": truncatedBundle });
  await page.getByText("Not valid or not checked: 1 of 2 files").waitFor();
  const [first = "", second = ""] = await page.getByRole("status").allInnerTexts();
  assert.match(first, /^Verified[^]*good\.bundle/);
  assert.match(second, /^Verification failed[^]*<b>bad\\u\{202e\}\.bundle/);
  await saveScreenshot(page, "files");
});

test("a drop beside the target and an edit of the network id end a verdict", async (context) => {
  const page = await openFilePage(context);
  await dropFiles(page, { "good.bundle": bundle });
  await page.getByText(VERIFIED).waitFor();
  await dropFiles(page, { "bad.bundle": truncatedBundle }, "The file stays in this browser");
  await page.getByText("Verification failed").waitFor();
  await dropFiles(page, { "good.bundle": bundle });
  await page.getByText(VERIFIED).waitFor();
  await page.getByLabel("Network id").press("Backspace");
  assert.equal(await page.getByText(VERIFIED).count(), 0);
});

test("a bundle that is chosen as the genesis file is named, and can be removed", async (context) => {
  const page = await openFilePage(context);
  await dropFiles(page, { "good.bundle": bundle });
  const file = { name: "bid.bundle", mimeType: "", buffer: Buffer.from(bundle) };
  await page.getByLabel("Genesis file").setInputFiles(file);
  await page.getByText("bid.bundle is a proof file").waitFor();
  await page.getByLabel("Genesis file").setInputFiles({ ...file, buffer: file.buffer.subarray(9) });
  await page.getByText("bid.bundle is not a genesis file. Choose the network's").waitFor();
  await page.getByRole("button", { name: "Remove" }).click();
  await page.getByText(VERIFIED).waitFor();
});

test("a change of the level or the query ends its answer", async (context) => {
  const page = await openPage(context, browser, `${url}#/process/${process}`);
  await page.getByRole("button", { name: "Verify" }).click();
  await page.getByText(VERIFIED).waitFor();
  await page.getByLabel("Level").selectOption("full");
  assert.equal(await page.getByText(VERIFIED).count(), 0);
  const output = page.getByRole("term").filter({ hasText: "Output" });
  await output.waitFor();
  await page.getByRole("textbox", { name: "Query" }).fill("another query");
  await output.waitFor({ state: "detached" });
});

test("a link and the navigation keep a verdict, its file and the network id", async (context) => {
  const page = await openFilePage(context);
  await dropFiles(page, { "good.bundle": bundle });
  const [popup] = await Promise.all([
    page.waitForEvent("popup"),
    page.getByRole("status").getByRole("link").first().click(),
  ]);
  await popup.getByRole("heading", { name: "Process: counter" }).waitFor();
  await popup.close();
  await page.getByRole("link", { name: "Fraud proofs" }).click();
  await page.getByRole("heading", { name: "Fraud proofs" }).waitFor();
  await page.goBack();
  await page.getByText(VERIFIED).waitFor();
  await page.getByText("good.bundle").waitFor();
  assert.equal(await page.getByLabel("Network id").inputValue(), client.registry.networkId);
});

test("a dropped genesis file goes to its own step, but replaces no other", async (context) => {
  const page = await openPage(context, browser, `${url}#/file`);
  const genesis = await readFile(cluster.networkFile);
  await dropFiles(page, { "good.bundle": bundle });
  await dropFiles(page, { "network.toml": genesis });
  await page.getByText("It is now the network that you trust").waitFor();
  await page.getByText(VERIFIED).waitFor();
  await saveScreenshot(page, "dropped-genesis");
  await dropFiles(page, { "other.toml": genesis, "bad.bundle": truncatedBundle });
  await page.getByText("It was ignored").waitFor();
  await page.getByText("Verification failed").waitFor();
  assert.equal(await page.getByRole("status").count(), 1);
  await page.getByText("network.toml", { exact: true }).waitFor();
});

test("a failed verdict can be saved, with its cause and the file's hash", async (context) => {
  const page = await openFilePage(context);
  await dropFiles(page, { "bad.bundle": truncatedBundle });
  const path = join(cluster.directory, "failure.html");
  await saveDownload(page, "Save report", path);
  const text = await (await openPage(context, browser, pathToFileURL(path).href)).innerText("body");
  assert.match(text, /Verification failed[^]*proves nothing\.\s+\w[^]*bad\.bundle/);
  assert(text.includes(createHash("sha256").update(truncatedBundle).digest("hex")), text);
  await page.getByText("Technical details").click();
  assert(text.includes(await page.locator(".collapsed > p").innerText()), text);
});
