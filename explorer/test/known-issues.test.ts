/** Expected failures, for known issues of the README. */

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { SecretKey } from "@veract/sdk";
import { TestCluster } from "../../sdk/typescript/test/support/cluster.js";
import { expectFailure } from "../../sdk/typescript/test/support/expect-failure.js";
import { readModule } from "../../sdk/typescript/test/support/fixtures.js";
import { dropFiles, launchBrowser, openPage } from "./browser.js";

const browser = await launchBrowser();
after(() => browser.close());
const cluster = await TestCluster.start();
after(() => cluster.stop());
const [client, key] = [await cluster.connectClient(), SecretKey.generate()];
const { process } = await client.spawnProcess(key, await readModule("counter"));
const url = `${cluster.getNode("scheduler-0").http_url}/`;

test("a drop on the network id field ends the verdict on an earlier file", async (context) => {
  const bundle = await client.downloadBundle(process);
  const page = await openPage(context, browser, `${url}#/file`);
  const idInput = page.getByLabel("Network id");
  await idInput.fill(client.registry.networkId);
  await dropFiles(page, { "good.bundle": bundle });
  const verdict = page.getByText("Verified at trust level");
  await verdict.waitFor();
  const dataTransfer = await page.evaluateHandle(() => {
    const transfer = new DataTransfer();
    transfer.items.add(new File(["truncated"], "bad.bundle"));
    return transfer;
  });
  await idInput.dispatchEvent("drop", { dataTransfer });
  await page.waitForTimeout(2000);
  const verdictCount = await verdict.count();
  expectFailure(() => assert.equal(verdictCount, 0));
});

test("payloads that differ in white space are shown as different texts", async (context) => {
  const readPayloadText = async (payload: string) => {
    const { messageId } = (await client.settleMessage(key, process, payload)).entry;
    const page = await openPage(context, browser, `${url}#/message/${messageId}`);
    return page
      .getByText(/pay.*alice/)
      .first()
      .innerText();
  };
  const singleSpaceText = await readPayloadText("pay alice");
  const repeatedSpaceText = await readPayloadText("pay   alice");
  assert.match(singleSpaceText, /pay alice/);
  expectFailure(() => assert.notEqual(repeatedSpaceText, singleSpaceText));
});
