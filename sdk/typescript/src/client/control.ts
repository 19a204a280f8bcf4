/** The checks before a controller signs what it could not undo. */

import { InvalidInputError } from "../errors.js";
import { IncompatibleUpgradeError, listIncompatibilities } from "../interface/compatibility.js";
import { ModuleInterface } from "../interface/interface.js";
import type { Hex } from "../protocol/bytes.js";
import { isImmutable } from "../protocol/message.js";
import type { Client } from "./client.js";
import { readInterface } from "./interface.js";

const PROCESS_ID_DIGITS = 48;

/** Refuses to replace the code of `process` by `module` if that changes the meaning of a payload. */
export async function checkUpgrade(
  client: Client,
  process: Hex,
  module: Uint8Array | Hex,
): Promise<void> {
  const current = isImmutable(process) ? undefined : await readInterface(client, process);
  if (!current) return;
  const bytes = typeof module === "string" ? await client.downloadModule(module) : module;
  const differences = listIncompatibilities(current, ModuleInterface.fromModule(bytes));
  if (differences.length > 0) throw new IncompatibleUpgradeError(differences);
}

/** Refuses a process as `controller` unless it is running. */
export async function checkController(client: Client, controller: Hex | null): Promise<void> {
  if (controller?.length !== PROCESS_ID_DIGITS) return;
  const { module, isRetired } = await client.readCode(controller);
  if (module === null || isRetired)
    throw new InvalidInputError(
      `control would be lost: process ${controller} is ${isRetired ? "retired" : "not spawned"}`,
    );
}
