/** How far the network is audited, in the SDK and on the network page. */

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { TestCluster } from "../../sdk/typescript/test/support/cluster.js";
import { launchBrowser, openPage } from "./browser.js";

const cluster = await TestCluster.start();
after(() => cluster.stop());
const browser = await launchBrowser();
after(() => browser.close());

test("the network page says that no auditor runs, and then how far one has got", async (context) => {
  const url = cluster.getNode("storage-0").http_url;
  const [client, page] = [
    await cluster.connectClient([url]),
    await openPage(context, browser, url),
  ];
  await page.getByText(/No auditor runs.*veract audit --follow/).waitFor();
  assert.equal((await client.readHealth()).audit, undefined);

  const startTime = Date.now() * 1000;
  delete process.env.VERACT_NO_AUDITOR;
  const { exitCode, stderr } = await cluster.runCommand(
    "cluster",
    "up",
    "--dir",
    cluster.directory,
  );
  assert.equal(exitCode, 0, stderr);
  await page.getByText(/^Through \d{4}-/).waitFor();
  const { audit } = await client.readHealth();
  assert(audit && audit.auditedTime > startTime && audit.unauditedLaneCount === 0);
});
