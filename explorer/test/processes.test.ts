/** Logs, queries and cascades that are long, binary or still changing. The tests run in order. */

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { hashClientMessage, SecretKey, signMessage, verifyProofFile } from "@veract/sdk";
import { TestCluster } from "../../sdk/typescript/test/support/cluster.js";
import { readModule } from "../../sdk/typescript/test/support/fixtures.js";
import { launchBrowser, openPage, saveDownload, saveScreenshot } from "./browser.js";

const browser = await launchBrowser();
after(() => browser.close());
const cluster = await TestCluster.start();
after(() => cluster.stop());
const [client, key] = [await cluster.connectClient(), SecretKey.generate()];
const url = `${cluster.getNode("storage-0").http_url}/`;

async function spawnExample(name: string): Promise<string> {
  return (await client.spawnProcess(key, await readModule(name))).process;
}

function signalRole(role: string, signal: NodeJS.Signals): void {
  for (const { name, pid } of cluster.nodes) {
    if (name.startsWith(role)) process.kill(pid, signal);
  }
}

test("the log follows new entries, with their results, and tells text from bytes", async (context) => {
  const stress = await spawnExample("stress");
  const page = await openPage(context, browser, `${url}#/process/${stress}`);
  await page.getByText("Slots 1 to 1 of 1").waitFor();
  for (const payload of ["0x00ff", Uint8Array.of(0, 255), "echo hello"])
    await client.sendMessage(key, stress, payload);
  await page.getByRole("row", { name: /success “hello”/ }).waitFor();
  await page.getByRole("row", { name: /aborted.*“0x00ff”$/ }).waitFor();
  await page.getByRole("row", { name: /aborted.*hex 00 ff$/ }).waitFor();
  await saveScreenshot(page, "log");
});

test("a binary query is sent as bytes, and paging keeps it and the position", async (context) => {
  const stress = await spawnExample("stress");
  await client.settleMessage(key, stress, "fanout 60 self echo");
  const page = await openPage(context, browser, `${url}#/process/${stress}`);
  const query = page.getByRole("textbox", { name: "Query" });
  await page.getByLabel("Encoding").selectOption("hexadecimal");
  await query.fill("0g");
  await query.press("Enter");
  await page.getByText("Enter two hexadecimal digits for each byte").waitFor();
  await query.fill("00 FF");
  const request = page.waitForRequest(/\/query/);
  await query.press("Enter");
  assert.deepEqual((await request).postDataBuffer(), Buffer.of(0, 255));
  await page.getByText("At slot", { exact: true }).waitFor();

  await page.getByText("Slots 43 to 62 of 62").waitFor();
  await page.getByRole("link", { name: "Older" }).focus();
  await page.evaluate(() => scrollTo(0, 400));
  for (const range of ["23 to 42", "3 to 22"]) {
    await page.keyboard.press("Enter");
    await page.getByText(`Slots ${range} of 62`).waitFor();
  }
  assert((await page.evaluate(() => scrollY)) >= 300);
  assert.equal(await query.inputValue(), "00 FF");
  await page.getByRole("definition").getByText("22", { exact: true }).waitFor();
});

test("a cascade has pages beyond its first hundred messages, and counts every failure", async (context) => {
  const { entry } = await client.settleMessage(
    key,
    await spawnExample("stress"),
    "fanout 120 self unknown",
  );
  const page = await openPage(context, browser, `${url}#/message/${entry.messageId}`);
  await page.getByText("120 of 121 messages failed").waitFor();
  await page.getByText("Messages 1 to 100 of 121").waitFor();
  await page.getByRole("button", { name: "Next" }).click();
  await page.getByText("Messages 101 to 121 of 121").waitFor();
  const cascade = page.getByRole("region", { name: "Cascade" });
  assert.equal(await cascade.getByRole("cell", { name: "aborted" }).count(), 21);
});

test("a downloaded bundle has the chosen level", async (context) => {
  const stress = await spawnExample("stress");
  const hasCheckpoint = async () => {
    const response = await client.fetchUnverified({ path: `processes/${stress}/checkpoints` });
    return (response as { checkpoints: unknown[] }).checkpoints.length > 0;
  };
  while (!(await hasCheckpoint())) await client.settleMessage(key, stress, "spin 10000000000");
  await client.settleMessage(key, stress, "echo");
  const page = await openPage(context, browser, `${url}#/process/${stress}`);
  for (const level of ["segment", "full"]) {
    const path = join(cluster.directory, `${level}.bundle`);
    await page.getByLabel("Level").selectOption(level);
    await saveDownload(page, "Download bundle", path);
    const verdict = await verifyProofFile(cluster.genesis, await readFile(path));
    assert.equal(verdict.kind === "bundle" && verdict.level, level);
  }
});

test("a message appears when it is sent, and settles when the compute units return", async (context) => {
  const message = await signMessage(client.registry, key, await spawnExample("counter"), "x");
  const messageId = hashClientMessage(message);
  const page = await openPage(context, browser, `${url}#/message/${messageId}`);
  await page.getByText("The network does not know this id").waitFor();
  signalRole("compute", "SIGSTOP");
  try {
    await client.submitSigned(message);
    await page.getByText(/slot 2; scheduler-\d signed the slot/).waitFor();
    await page.getByText("outcome unknown").waitFor();
    await page.getByText(/Messages cannot settle: .* compute units/).waitFor();
    await saveScreenshot(page, "pending");
  } finally {
    signalRole("compute", "SIGCONT");
  }
  await page.getByRole("heading", { name: "settled" }).waitFor();
  await page.getByText("Messages cannot settle").waitFor({ state: "detached" });

  await page.getByRole("searchbox").fill(messageId);
  const request = page.waitForRequest(/\/cascade/);
  await page.getByRole("searchbox").press("Enter");
  await request;
});

test("the network page follows the failure of nodes, of a role and of its own node", async (context) => {
  const page = await openPage(context, browser, url);
  await page.getByRole("heading", { name: "healthy" }).waitFor();
  const nodes = page.getByRole("region", { name: "Nodes" });
  process.kill(cluster.getNode("storage-2").pid, "SIGKILL");
  await page.getByRole("heading", { name: "degraded" }).waitFor();
  await nodes.getByRole("row", { name: /storage-2.*down/ }).waitFor();
  signalRole("scheduler", "SIGKILL");
  await page.getByText(/Messages cannot settle: no running scheduler/).waitFor();
  await nodes.getByRole("row", { name: /scheduler-1.*down.*shards held: 0/ }).waitFor();
  await saveScreenshot(page, "outage");
  process.kill(cluster.getNode("storage-0").pid, "SIGKILL");
  await page.getByRole("heading", { name: "Network" }).waitFor({ state: "detached" });
  assert.equal(await page.getByText("working", { exact: true }).count(), 0);
});
