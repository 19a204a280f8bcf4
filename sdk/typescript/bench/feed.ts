/** Reads the feed of every process to its end, and prints the rate. Usage: feed.ts NETWORK_FILE */

import { readFile } from "node:fs/promises";
import { Client, parseGenesis } from "@veract/sdk";

const genesis = parseGenesis(await readFile(process.argv[2] ?? "network.toml", "utf8"));
const client = await Client.connect({ genesis });
const [startMs, startUsage] = [performance.now(), process.cpuUsage()];
const lastSlots = new Map<string, bigint>();
let count = 0;
for await (const item of client.readProcessFeed({})) {
  if (item.slot !== (lastSlots.get(item.process) ?? 0n) + 1n)
    throw new Error(`slot ${item.slot} of ${item.process} is out of order`);
  lastSlots.set(item.process, item.slot);
  count++;
}
const seconds = (performance.now() - startMs) / 1000;
const { user, system } = process.cpuUsage(startUsage);
const cpuUs = ((user + system) / count).toFixed(1);
console.log(`${count} results, ${Math.round(count / seconds)}/s, ${cpuUs} µs of CPU time each`);
