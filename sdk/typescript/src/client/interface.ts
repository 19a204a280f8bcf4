/** Finds the interface description of a process. */

import { NotFoundError } from "../errors.js";
import { ModuleInterface } from "../interface/interface.js";
import type { Hex } from "../protocol/bytes.js";
import type { Client, ReadOptions } from "./client.js";

/**
 * Returns the interface of the module that `process` has after `slot`, by default the latest, or
 * undefined if that has none.
 */
export async function readInterface(
  client: Client,
  process: Hex,
  options: ReadOptions = {},
): Promise<ModuleInterface | undefined> {
  const { module } = await client.readCode(process, options);
  if (module === null) throw new NotFoundError(`the spawn of process ${process}`);
  return ModuleInterface.fromModule(await client.downloadModule(module));
}
