/** Third-party servers for the tests of this directory. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { type AddressInfo, createServer } from "node:net";
import { after } from "node:test";
import { setTimeout } from "node:timers/promises";

const TIMEOUT_MS = 90_000;

export async function findFreePort(): Promise<number> {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address() as AddressInfo;
  await once(server.close(), "close");
  return port;
}

export async function waitUntil(description: string, check: () => Promise<boolean>): Promise<void> {
  const deadline = performance.now() + TIMEOUT_MS;
  while (!(await check())) {
    assert(performance.now() < deadline, `timed out waiting until ${description}`);
    await setTimeout(200);
  }
}

/** Runs `command` until the test file ends, and returns once `readinessUrl` answers. */
export async function startServer(
  command: string,
  commandArguments: string[],
  readinessUrl: string,
): Promise<void> {
  const env = { ...process.env, PATH: `${process.env.PATH ?? ""}:/usr/sbin` };
  const server = spawn(command, commandArguments, { env, stdio: ["ignore", "ignore", "inherit"] });
  const exit = once(server, "exit");
  after(async () => {
    server.kill();
    await exit;
  });
  await waitUntil(`${command} answers`, async () => {
    assert.equal(server.exitCode, null, `${command} has exited`);
    return (await fetch(readinessUrl).catch(() => undefined))?.ok ?? false;
  });
}
