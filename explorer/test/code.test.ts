/** A process's page says which code it runs, and who can change that. */

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { hashObject, SecretKey } from "@veract/sdk";
import { TestCluster } from "../../sdk/typescript/test/support/cluster.js";
import { readModule } from "../../sdk/typescript/test/support/fixtures.js";
import { launchBrowser, openPage, saveScreenshot } from "./browser.js";

const browser = await launchBrowser();
after(() => browser.close());
const cluster = await TestCluster.start();
after(() => cluster.stop());
const [client, key] = [await cluster.connectClient(), SecretKey.generate()];
const url = `${cluster.getNode("storage-0").http_url}/`;
const module = await readModule("ledger");

test("a process without a controller can never change", async (context) => {
  const { process } = await client.spawnProcess(key, module);
  const page = await openPage(context, browser, `${url}#/process/${process}`);
  await page.getByText("It can never change").waitFor();
  await page
    .getByRole("definition")
    .getByText(`ledger ${hashObject(module)}`)
    .waitFor();
});

test("the page follows an upgrade, a change of controller and a retirement", async (context) => {
  const { process } = await client.spawnProcess(key, module, { controller: key.publicKey });
  const viewport = { width: 360, height: 700 };
  const page = await openPage(context, browser, `${url}#/process/${process}`, { viewport });
  const waitForField = (name: string, value: string) =>
    page.locator(`dt:text-is("${name}") + dd`, { hasText: value }).waitFor();
  await page.getByText("Its controller can replace it").waitFor();
  await waitForField("Controller", key.publicKey);

  // A custom section changes the hash.
  const newModule = Uint8Array.from([...module, 0, 2, 1, 120]);
  const { entry, outcome } = await client.upgradeProcess(key, process, newModule);
  assert.equal(outcome.status, "success");
  await waitForField("Module", hashObject(newModule));
  await waitForField("Spawned as", hashObject(module));
  const row = page.getByRole("row", { name: /Upgrade success/ });
  assert.match(
    await row.innerText(),
    new RegExp(`new module ${hashObject(newModule).slice(0, 10)}`),
  );
  assert.doesNotMatch(await row.innerText(), /empty/);
  const messagePage = await openPage(context, browser, `${url}#/message/${entry.messageId}`);
  await messagePage
    .getByRole("definition")
    .getByText(`new module ${hashObject(newModule)}`)
    .waitFor();

  const successor = SecretKey.generate();
  await client.setController(key, process, successor.publicKey);
  await waitForField("Controller", successor.publicKey);
  await saveScreenshot(page, "narrow-upgraded");
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), viewport.width);
  await client.retireProcess(successor, process);
  await page.getByText("every message to it fails").waitFor();
  assert.equal(await page.getByText("Its controller can replace it").count(), 0);
});
