/** The checks before a controller signs what it could not undo, and the wait for its result. */

import { InvalidInputError, UnavailableError } from "../errors.js";
import { IncompatibleUpgradeError, listIncompatibilities } from "../interface/compatibility.js";
import { ModuleInterface } from "../interface/interface.js";
import type { Hex } from "../protocol/bytes.js";
import { type ClientMessage, isImmutable } from "../protocol/message.js";
import { isPaused } from "../protocol/policy.js";
import type { Outcome } from "../protocol/statements.js";
import type { Cascade } from "./cascade.js";
import type { Client } from "./client.js";
import { readInterface } from "./interface.js";
import { getProcessPath } from "./paths.js";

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

/** Like `settleSigned`. A pause holds the target's outbox, so then it waits only for the first result. */
export async function settleControl(
  client: Client,
  message: ClientMessage,
): Promise<Cascade & { outcome: Outcome }> {
  const { policy } = await client.refreshRegistry();
  const process = message.target;
  // The owner only selects how long to wait, so the gateway's word suffices.
  const view =
    policy.pauseSigners.size > 0 &&
    (await client.fetchUnverified({ path: getProcessPath(process) }));
  if (!view || !isPaused(policy, process, (view as { owner: Hex }).owner))
    return client.settleSigned(message);
  const { messageId, slot } = await client.submitSigned(message);
  await client.readResults(process, { from: slot, to: slot });
  const cascade = await client.readCascade(messageId, { process });
  const outcome = cascade.messages[0]?.result?.outcome;
  if (outcome) return { ...cascade, outcome };
  throw new UnavailableError(`message ${messageId} has slot ${slot}, but no result yet`);
}
