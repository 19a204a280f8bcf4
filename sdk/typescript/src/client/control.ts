/** The checks before a controller signs what it could not undo, and the wait for its result. */

import { InvalidInputError, UnavailableError } from "../errors.js";
import { IncompatibleUpgradeError, listIncompatibilities } from "../interface/compatibility.js";
import { ModuleInterface } from "../interface/interface.js";
import type { Hex } from "../protocol/bytes.js";
import { type ClientMessage, isImmutable } from "../protocol/message.js";
import { isPaused } from "../protocol/policy.js";
import type { Outcome } from "../protocol/statements.js";
import { type Cascade, findFinalOutcome } from "./cascade.js";
import type { Client } from "./client.js";
import { getField } from "./gateway.js";
import { readInterface } from "./interface.js";
import { getProcessPath } from "./paths.js";
import { awaitSubmission } from "./signing.js";

const PROCESS_ID_DIGITS = 48;

export interface SpawnOverrides {
  /** Accepts a controller for a module that cannot export its state. It can only retire the process. */
  allowFinal?: boolean;
  /** Accepts a controlling process that does not exist yet. */
  allowMissing?: boolean;
}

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

/** Returns whether a pause holds the outbox of `process`. Its owner is the gateway's word. */
export async function isProcessPaused(client: Client, process: Hex): Promise<boolean> {
  const { policy } = client.registry;
  if (policy.pauseSigners.size === 0) return false;
  const view = await client.fetchUnverified({ path: getProcessPath(process) });
  return isPaused(policy, process, getField(view, "owner") as Hex);
}

/** Like `settleSigned`. A pause holds the target's outbox, so then it waits only for the first result. */
export async function settleControl(
  client: Client,
  message: ClientMessage,
): Promise<Cascade & { outcome: Outcome }> {
  await client.refreshRegistry();
  const process = message.target;
  if (!(await isProcessPaused(client, process))) return client.settleSigned(message);
  const { messageId, slot } = await client.submitSigned(message);
  const readOutcome = async () => {
    await client.readResults(process, { from: slot, to: slot, skipMarks: true });
    const cascade = await client.readCascade(messageId, { process, skipMarks: true });
    const outcome = findFinalOutcome(cascade);
    if (outcome) return { ...cascade, outcome };
    throw new UnavailableError(`message ${messageId} has slot ${slot}, but no result yet`);
  };
  return awaitSubmission(message, readOutcome());
}

/**
 * Refuses a `module` that no upgrade could replace. If `isUpgrade`, one without a migration passes,
 * because that upgrade fails by itself.
 */
export async function checkUpgradable(
  client: Client,
  module: Uint8Array | Hex,
  { isUpgrade = false } = {},
): Promise<void> {
  const bytes = typeof module === "string" ? await client.downloadModule(module) : module;
  const text = new TextDecoder("latin1").decode(bytes);
  // The guest SDK has every import, and links the error text of a default method only if that is used.
  const hasMethod = (method: string, hostFunction: string) =>
    text.includes(`veract${String.fromCharCode(hostFunction.length)}${hostFunction}`) &&
    !text.includes(`this process does not implement ${method}`);
  if (isUpgrade && !hasMethod("migrate", "read_state_size")) return;
  if (!hasMethod("export_state", "write_state"))
    throw new InvalidInputError(
      "a process that runs this module can never be upgraded, because it does not implement export_state; allowFinal accepts that",
    );
}

/** Refuses a spawn whose `controller` could never upgrade the process. */
export async function checkSpawn(
  client: Client,
  module: Uint8Array | Hex,
  { controller, allowFinal, allowMissing }: SpawnOverrides & { controller?: Hex } = {},
): Promise<void> {
  if (!controller) return;
  if (!allowMissing) await checkController(client, controller);
  if (!allowFinal) await checkUpgradable(client, module);
}
