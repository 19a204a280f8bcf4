/** Text from users and modules stays text in every page and report, also where a description decodes it. */

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { pathToFileURL } from "node:url";
import { SecretKey } from "@veract/sdk";
import type { Page } from "playwright-core";
import { encodeUnsigned } from "../../sdk/typescript/src/vm/binary.js";
import { TestCluster } from "../../sdk/typescript/test/support/cluster.js";
import { readModule } from "../../sdk/typescript/test/support/fixtures.js";
import { dropFiles, launchBrowser, openPage, saveDownload } from "./browser.js";

const MARKUP = "</code><img src=x><b>bold</b>";
const UNTRUSTED_TEXT = `${MARKUP}\u202e\u009b"'`;

/** Returns `example:stress` with a description, under which `echo` and `event` carry strings. */
async function buildDescribedModule(): Promise<Uint8Array> {
  const value = { struct: [[UNTRUSTED_TEXT, "string"]] };
  const message = { tuple: [{ fixed_bytes: 5 }, value] };
  const description = { version: 1, message, output: value, events: { tag: value } };
  const section = Buffer.from(`\x10veract:interface${JSON.stringify(description)}`);
  const stress = await readModule("stress");
  return Uint8Array.from([...stress, 0, ...encodeUnsigned(section.length), ...section]);
}

const browser = await launchBrowser();
after(() => browser.close());
const cluster = await TestCluster.start();
after(() => cluster.stop());
const [client, key] = [await cluster.connectClient(), SecretKey.generate()];
const url = `${cluster.getNode("scheduler-0").http_url}/`;
const { process } = await client.spawnProcess(key, await buildDescribedModule());
const encodedText = String.fromCharCode(Buffer.byteLength(UNTRUSTED_TEXT)) + UNTRUSTED_TEXT;
const DECODED_TEXT = `{"${MARKUP}\\u{202e}\\u{9b}`;

async function assertOnlyText(page: Page, expectedText: string): Promise<void> {
  await page.getByText(expectedText).first().waitFor({ state: "attached" });
  assert.equal(await page.locator("img, b").count(), 0);
  assert.doesNotMatch((await page.textContent("main")) ?? "", /[\u202e\u009b]/);
}

for (const [name, payload, expectedText] of [
  ["a decoded payload and output", `echo ${encodedText}`, DECODED_TEXT],
  ["a decoded event", `event tag ${encodedText}`, DECODED_TEXT],
  ["an event's tag", "event <b> \u202e", "<b> \\u{202e}"],
  ["a failure in a cascade", `send self trap ${MARKUP}\u202e`, `${MARKUP}\\u{202e}`],
] as const) {
  test(`${name} stays text in pages, verdicts and reports`, async (context) => {
    const { messageId, slot } = (await client.settleMessage(key, process, payload)).entry;
    const [reportPath, bundlePath] = [
      join(cluster.directory, "report.html"),
      join(cluster.directory, "test.bundle"),
    ];
    const page = await openPage(context, browser, url);
    for (const path of [`process/${process}/${slot}`, `message/${messageId}`]) {
      await page.goto(`${url}#/${path}`);
      await page.getByRole("heading", { name: new RegExp(`^${path.slice(0, 7)}`, "i") }).waitFor();
      await page.getByRole("button", { name: "Verify" }).click();
      await saveDownload(page, "Save report", reportPath);
      await assertOnlyText(page, expectedText);
      const report = await openPage(context, browser, pathToFileURL(reportPath).href);
      await assertOnlyText(report, "<b>");
    }
    await saveDownload(page, "Download bundle", bundlePath);
    await page.goto(`${url}#/file`);
    await page.getByLabel("Network id").fill(client.registry.networkId);
    await dropFiles(page, { [`${UNTRUSTED_TEXT}.bundle`]: await readFile(bundlePath) });
    await page.getByText("Verified at trust level").waitFor();
    await assertOnlyText(page, "<b>");
  });
}

test("no metric label and no health text holds a user's text", async () => {
  for (const { http_url } of cluster.nodes) {
    for (const path of ["metrics", "status", "v1/health"])
      assert.doesNotMatch(await (await fetch(`${http_url}/${path}`)).text(), /<b>/);
  }
});

test("a preview splits no surrogate pair", async (context) => {
  for (const prefix of ["", "x"]) {
    const { entry } = await client.settleMessage(key, process, prefix + "😀".repeat(500));
    const page = await openPage(context, browser, `${url}#/message/${entry.messageId}`);
    await page.getByText("😀…").first().waitFor();
  }
});

test("the title of an offline verdict says that the network was not asked", async (context) => {
  const { entry } = await client.settleMessage(key, process, "echo");
  const bundle = await client.downloadCascadeBundle(entry.messageId, { process });
  const page = await openPage(context, browser, `${url}#/file`);
  await page.getByLabel("Network id").fill(client.registry.networkId);
  await page.route("**/v1/**", (route) => route.abort());
  await dropFiles(page, { "test.bundle": Buffer.from(bundle) });
  await page
    .getByText(/^Verified at trust level: \w+, but not compared with the network/)
    .waitFor();
});
