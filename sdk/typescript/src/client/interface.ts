/** Finds the interface description of a process. */

import { NotFoundError } from "../errors.js";
import { ModuleInterface } from "../interface/interface.js";
import type { Hex } from "../protocol/bytes.js";
import { getSpawn, isImmutable } from "../protocol/message.js";
import type { Client, ReadOptions } from "./client.js";
import { verifyProcess } from "./verification.js";

/**
 * Returns the interface of the module that `process` runs after `slot`, by default the latest, or
 * undefined if that has none. A process that can be upgraded is replayed from its last checkpoint.
 */
export async function readInterface(
  client: Client,
  process: Hex,
  { slot }: ReadOptions = {},
): Promise<ModuleInterface | undefined> {
  const state = isImmutable(process)
    ? undefined
    : await verifyProcess(client, process, { level: "segment", slot });
  const module = state?.upgrades.at(-1)?.module ?? (await findSpawnedModule(client, process));
  return ModuleInterface.fromModule(await client.downloadModule(module));
}

/** The spawn has slot 1, unless messages reached the id before it. */
async function findSpawnedModule(client: Client, process: Hex): Promise<Hex> {
  for (let from = 1n; ;) {
    const { entries } = await client.readLog(process, { from, to: 2n * from - 1n });
    if (entries.length === 0) throw new NotFoundError(`the spawn of process ${process}`);
    const spawn = entries.map(({ message }) => getSpawn(message)).find(Boolean);
    if (spawn) return spawn.module;
    from += BigInt(entries.length);
  }
}
