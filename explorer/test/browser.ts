/** Headless Chromium for the explorer's tests. */

import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import type { TestContext } from "node:test";
import { type Browser, type BrowserContextOptions, chromium, type Page } from "playwright-core";

/** The browser maps it to 127.0.0.1. Unlike that address, it is no secure context. */
export const INSECURE_HOST = "explorer.test";

export function launchBrowser(): Promise<Browser> {
  const candidates = (process.env.PATH ?? "")
    .split(delimiter)
    .map((directory) => join(directory, "chromium"));
  const executablePath = process.env.CHROMIUM ?? candidates.find((path) => existsSync(path));
  assert(executablePath, "chromium is not on PATH; install it or set CHROMIUM");
  return chromium.launch({
    executablePath,
    args: [
      "--disable-gpu",
      "--disable-quic",
      "--no-proxy-server",
      `--host-resolver-rules=MAP ${INSECURE_HOST} 127.0.0.1`,
    ],
  });
}

/** Opens `url`. The test fails on a script error, a policy violation or a request to another origin. */
export async function openPage(
  context: TestContext,
  browser: Browser,
  url: string,
  options: BrowserContextOptions = {},
): Promise<Page> {
  const page = await browser.newPage({ viewport: { width: 1160, height: 720 }, ...options });
  const problems: string[] = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (message) => {
    // The browser logs each HTTP error, which the page itself has to report.
    if (message.type() === "error" && !message.text().startsWith("Failed to load resource"))
      problems.push(message.text());
  });
  page.on("request", (request) => {
    const { protocol, origin } = new URL(request.url());
    if (protocol !== "blob:" && origin !== new URL(url).origin)
      problems.push(`request to ${request.url()}`);
  });
  context.after(async () => {
    await page.close();
    assert.deepEqual(problems, []);
  });
  await page.goto(url);
  return page;
}

export async function waitUntilLoaded(page: Page): Promise<void> {
  await page.getByRole("heading", { level: 1 }).waitFor();
  await page.getByText("Loading…").first().waitFor({ state: "detached" });
}

/** Saves a screenshot if `SCREENSHOT_DIRECTORY` is set. */
export async function saveScreenshot(page: Page, name: string): Promise<void> {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  await waitUntilLoaded(page);
  if (directory) await page.screenshot({ path: join(directory, `${name}.png`), fullPage: true });
}

/** Drops `files`, which are keyed by name, on the element with `targetText`. */
export async function dropFiles(
  page: Page,
  files: Record<string, Uint8Array>,
  targetText = "Drop a bundle",
): Promise<void> {
  const dataTransfer = await page.evaluateHandle(
    (files) => {
      const transfer = new DataTransfer();
      for (const { name, bytes } of files)
        transfer.items.add(new File([Uint8Array.from(bytes)], name));
      return transfer;
    },
    Object.entries(files).map(([name, content]) => ({ name, bytes: [...content] })),
  );
  await page.getByText(targetText).dispatchEvent("drop", { dataTransfer });
}

export function dropFile(page: Page, content: Uint8Array): Promise<void> {
  return dropFiles(page, { "dropped.bundle": content });
}

/** Chooses `path` as the browser's dialog does, with no event if the input already holds it. */
export async function chooseFile(page: Page, inputIndex: number, path: string): Promise<void> {
  const session = await page.context().newCDPSession(page);
  const { result } = await session.send("Runtime.evaluate", {
    expression: `document.querySelectorAll("input[type=file]")[${inputIndex}]`,
  });
  await session.send("DOM.setFileInputFiles", { objectId: result.objectId ?? "", files: [path] });
}

/** Clicks the element with `text`, and saves its download at `path`. */
export async function saveDownload(page: Page, text: string, path: string): Promise<void> {
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    page.getByText(text).click(),
  ]);
  await download.saveAs(path);
}
