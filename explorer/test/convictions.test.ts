/** Convictions stay visible while the storage tier is down. The tests run in order. */

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, test, type TestContext } from "node:test";
import { SecretKey } from "@veract/sdk";
import { TestCluster } from "../../sdk/typescript/test/support/cluster.js";
import { readModule } from "../../sdk/typescript/test/support/fixtures.js";
import { launchBrowser, openPage, saveScreenshot } from "./browser.js";
import { publishFraudProof } from "./fraud.js";

const browser = await launchBrowser();
after(() => browser.close());
const cluster = await TestCluster.start(["--schedulers", "2", "--compute", "5", "--storage", "3"]);
after(() => cluster.stop());
await publishFraudProof(cluster, "compute-0", { isAbridged: true });
await publishFraudProof(cluster, "compute-1");
const url = `${cluster.getNode("scheduler-0").http_url}/`;

async function checkConvictionsAreShown(context: TestContext): Promise<void> {
  const page = await openPage(context, browser, url);
  await page.getByText("The registry may be out of date").waitFor();
  const nodes = page.getByRole("region", { name: "Nodes" });
  for (const name of ["compute-0", "compute-1"])
    assert.match(await nodes.getByRole("row", { name }).innerText(), /convicted/);
  assert.doesNotMatch(await page.getByRole("main").innerText(), /Registry version\s+0/);
  await page.getByRole("link", { name: "Fraud proofs" }).click();
  await page.getByRole("region", { name: "Published proofs" }).waitFor();
  await page.getByText("The registry may be out of date").waitFor();
  assert.equal(await page.getByText("No fraud proof has been published").count(), 0);
}

test("the verdict on a published proof is that of the last click, and names it", async (context) => {
  const { convictions } = await (await cluster.connectClient()).refreshRegistry();
  const [olderProof = "", newerProof = ""] = convictions.map(({ proof }) => proof);
  const page = await openPage(context, browser, `${url}#/fraud-proofs`);
  let resumeDownload = (): void => undefined;
  const resumption = new Promise<void>((resolve) => (resumeDownload = resolve));
  await page.route(`**/${newerProof}`, (route) => resumption.then(() => route.continue()));
  await page.getByRole("button", { name: "Verify" }).first().click();
  await page.getByRole("button", { name: "Verify" }).last().click();
  await page.getByText("Valid fraud proof: false log hash").waitFor();
  const response = page.waitForResponse(`**/${newerProof}`);
  resumeDownload();
  await response;
  await page.waitForTimeout(500);
  const verdict = await page.getByRole("status").innerText();
  assert(verdict.includes(olderProof) && verdict.includes("compute-0"), verdict);
  await saveScreenshot(page, "fraud");
});

test("an abridged proof is fetched whole, and verifies offline", async () => {
  const { convictions } = await (await cluster.connectClient()).refreshRegistry();
  const path = join(cluster.directory, "fetched.proof");
  await cluster.runCommand("dispute", "fetch", convictions[0]?.proof ?? "", "--out", path);
  assert.equal((await cluster.runCommand("verify", "--file", path)).exitCode, 0);
  const blob = await cluster.runCommand(
    "verify",
    "--file",
    join(cluster.directory, "compute-0.proof"),
  );
  assert.match(blob.stderr, /omits the first 1 registry records/);
});

test("network status keeps the rows of convicted units, and fails", async () => {
  const { exitCode, stdout } = await cluster.runCommand("network", "status");
  const { nodes } = JSON.parse(stdout) as { nodes: { name: string; status: string }[] };
  const convicted = nodes.filter(({ status }) => status === "convicted").map(({ name }) => name);
  assert.deepEqual([exitCode, convicted], [1, ["compute-0", "compute-1"]]);
});

test("an open page reads attested values again after a conviction", async (context) => {
  const client = await cluster.connectClient();
  const { process } = await client.spawnProcess(SecretKey.generate(), await readModule("counter"));
  const page = await openPage(context, browser, `${url}#/process/${process}/1`);
  await page.getByText("Attested by").waitFor();
  await page.getByRole("region", { name: "Log" }).getByText("success").waitFor();
  await Promise.all([
    page.waitForRequest(/\/state\?/),
    page.waitForRequest(/\/results\?/),
    publishFraudProof(cluster, "compute-2"),
  ]);
});

test("convictions are shown without a storage majority", async (context) => {
  for (const name of ["storage-0", "storage-1"]) process.kill(cluster.getNode(name).pid, "SIGKILL");
  await checkConvictionsAreShown(context);
});

test("convictions are shown without any storage node", async (context) => {
  process.kill(cluster.getNode("storage-2").pid, "SIGKILL");
  await checkConvictionsAreShown(context);
});
