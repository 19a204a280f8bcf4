/** A page shows what is true now, or says that it does not know. */

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test, type TestContext } from "node:test";
import { pathToFileURL } from "node:url";
import { SecretKey } from "@veract/sdk";
import { encodeBid } from "@veract/sdk/market";
import type { Page } from "playwright-core";
import { createMarket, TestCluster } from "../../sdk/typescript/test/support/cluster.js";
import { readModule } from "../../sdk/typescript/test/support/fixtures.js";
import { readLaggingPage } from "../../sdk/typescript/test/support/lagging-replica.js";
import { dropFiles, launchBrowser, openPage } from "./browser.js";

const browser = await launchBrowser();
after(() => browser.close());
const cluster = await TestCluster.start();
after(() => cluster.stop());
const [client, key] = [await cluster.connectClient(), SecretKey.generate()];
const url = `${cluster.getNode("scheduler-0").http_url}/`;

async function spawnCounter(): Promise<string> {
  return (await client.spawnProcess(key, await readModule("counter"))).process;
}

async function openVerifiedFile(context: TestContext): Promise<Page> {
  const page = await openPage(context, browser, `${url}#/file`);
  await page.getByLabel("Network id").fill(client.registry.networkId);
  await dropFiles(page, { "good.bundle": await client.downloadBundle(await spawnCounter()) });
  await page.getByText("Verified at trust level").waitFor();
  return page;
}

test("a copy of the document that the browser saved has no earlier verdict", async (context) => {
  const path = join(cluster.directory, "saved.html");
  await writeFile(path, await (await openVerifiedFile(context)).content());
  const copy = await openPage(context, browser, pathToFileURL(path).href);
  assert.equal(await copy.locator("main").count(), 1);
  assert.doesNotMatch(await copy.innerText("body"), /Verified at trust level/);
});

for (const [label, names] of [
  ["Network id", ["bad.bundle"]],
  ["Genesis file", ["bad.bundle", "other.bundle"]],
] as const) {
  test(`a drop on the field "${label}" replaces the verdict on an earlier file`, async (context) => {
    const page = await openVerifiedFile(context);
    const dataTransfer = await page.evaluateHandle((names) => {
      const transfer = new DataTransfer();
      for (const name of names) transfer.items.add(new File(["VERACTPF"], name));
      return transfer;
    }, names);
    await page.getByLabel(label).dispatchEvent("drop", { dataTransfer });
    await page.getByText("The file is incomplete").first().waitFor();
    assert.equal(await page.getByText("Verified at trust level").count(), 0);
  });
}

test("a tab that was hidden shows no health until a new answer", async (context) => {
  const page = await openPage(context, browser, url);
  const heading = page.getByRole("heading", { level: 1 });
  await heading.waitFor();
  const headingCount = await page.evaluate(() => {
    document.dispatchEvent(new Event("visibilitychange"));
    return document.querySelectorAll("h1").length;
  });
  assert.equal(headingCount, 0);
  await heading.waitFor();
});

test("the badge follows a pause without waiting for the registry to expire", async (context) => {
  const scope = { kind: "process", process: await spawnCounter() } as const;
  const page = await openPage(context, browser, `${url}#/process/${scope.process}`);
  await page.getByText("Slots 1 to 1 of 1").waitFor();
  await page.evaluate("performance.now = () => 0");
  const badge = page.getByRole("heading", { name: "paused" });
  await client.pause(key, scope);
  await badge.waitFor();
  await client.resume(key, scope);
  await badge.waitFor({ state: "hidden" });
});

test("a settled bid's page lists a later rival, and then its outcome", async (context) => {
  const { operator, bidder, escrow, auction } = await createMarket(client);
  const { entry } = await client.settleMessage(bidder, auction, encodeBid(escrow, 100n));
  const page = await openPage(context, browser, `${url}#/message/${entry.messageId}`);
  await page.getByText("still leading").waitFor();
  await page.getByText("No rival is in").waitFor();
  const scope = { kind: "process", process: escrow.process } as const;
  await client.pause(operator, scope);
  await client.sendMessage(bidder, auction, encodeBid(escrow, 200n));
  await page.getByRole("row", { name: /amount 200 undecided/ }).waitFor();
  await client.resume(operator, scope);
  await page.getByRole("row", { name: /amount 200 took the lead/ }).waitFor();
});

test("a lagging replica neither shortens a log nor fails a verification", async (context) => {
  const process = await spawnCounter();
  await client.settleMessage(key, process, "");
  await client.settleMessage(key, process, "");
  const page = await openPage(context, browser, `${url}#/file`);
  await page.route(/\/log\?from=1&/, async (route) =>
    route.fulfill({ json: await readLaggingPage(route.request().url()) }),
  );
  await page.goto(`${url}#/process/${process}`);
  await page.getByText("Slots 1 to 3 of 3").waitFor();
  assert.equal(await page.getByRole("region", { name: "Log" }).locator("tbody tr").count(), 3);
  await page.getByRole("button", { name: "Verify" }).click();
  await page.getByText("Verified at trust level").waitFor();
  await page.unrouteAll({ behavior: "wait" });
});
