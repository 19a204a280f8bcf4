/**
 * The main path in Firefox and WebKit, through their own WebDriver servers. It needs `geckodriver`
 * with Firefox, and `WebKitWebDriver` with a display, so it is not part of `test:cluster`.
 */

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { encodeBid } from "@veract/sdk/market";
import { findFreePort, startServer, waitUntil } from "../../deploy/test/servers.js";
import { createMarket, TestCluster } from "../../sdk/typescript/test/support/cluster.js";

const BROWSERS = {
  Firefox: {
    driver: "geckodriver",
    capabilities: { "moz:firefoxOptions": { args: ["-headless"] } },
  },
  WebKit: { driver: "WebKitWebDriver", capabilities: {} },
};

const cluster = await TestCluster.start();
after(() => cluster.stop());
const client = await cluster.connectClient();
const { bidder, escrow, auction } = await createMarket(client);
const { messageId } = (await client.settleMessage(bidder, auction, encodeBid(escrow, 250n))).entry;
const bundle = await client.downloadCascadeBundle(messageId);
const url = `${cluster.getNode("scheduler-0").http_url}/`;

async function sendCommand<T>(endpoint: string, body?: object): Promise<T> {
  const response = await fetch(
    endpoint,
    body
      ? {
          method: "POST",
          headers: { "content-type": "application/json" },
          body: JSON.stringify(body),
        }
      : { method: "DELETE" },
  );
  const { value } = (await response.json()) as { value: T };
  assert(response.ok, JSON.stringify(value));
  return value;
}

const drivers = [];
for (const [name, { driver, capabilities }] of Object.entries(BROWSERS)) {
  const port = await findFreePort();
  await startServer(driver, [`--port=${port}`], `http://127.0.0.1:${port}/status`);
  drivers.push({ name, port, capabilities });
}

for (const { name, port, capabilities } of drivers) {
  test(`${name} shows a bid, verifies it, and verifies its file each time that it is chosen`, async (context) => {
    const sessionsUrl = `http://127.0.0.1:${port}/session`;
    const { sessionId } = await sendCommand<{ sessionId: string }>(sessionsUrl, {
      capabilities: { alwaysMatch: capabilities },
    });
    const session = `${sessionsUrl}/${sessionId}`;
    context.after(() => sendCommand(session));
    const waitForText = (text: string) =>
      waitUntil(`${name} shows ${text}`, async () => {
        const script = { script: "return document.body.innerText", args: [] };
        return (await sendCommand<string>(`${session}/execute/sync`, script)).includes(text);
      });
    const operateElement = async (selector: string, action: "click" | "value", text = "") => {
      const element = await sendCommand<Record<string, string>>(`${session}/element`, {
        using: "css selector",
        value: selector,
      });
      await sendCommand(`${session}/element/${Object.values(element).join("")}/${action}`, {
        text,
      });
    };

    await sendCommand(`${session}/url`, { url: `${url}#/message/${messageId}` });
    await waitForText("still leading");
    await operateElement("button.primary", "click");
    await waitForText("Verified at trust level: full");

    await sendCommand(`${session}/url`, { url: `${url}#/file` });
    await waitForText("Drop a bundle");
    await operateElement("main input[type=text]", "value", client.registry.networkId);
    const path = join(cluster.directory, `${name}.bundle`);
    for (const [content, verdict] of [
      [bundle, "Took the lead"],
      [bundle.subarray(0, -100), "Verification failed"],
    ] as const) {
      await writeFile(path, content);
      await operateElement("input[multiple]", "value", path);
      await waitForText(verdict);
    }
  });
}
