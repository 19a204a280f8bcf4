/** Replaces an owner's key: in the policy, and as the controller of its processes. */

import { describeError } from "../errors.js";
import type { Hex } from "../protocol/bytes.js";
import type { Signer } from "../protocol/keys.js";
import { isImmutable } from "../protocol/message.js";
import { listHeldOwners } from "../protocol/policy.js";
import type { Client } from "./client.js";
import { validateId } from "./paths.js";

const CONCURRENT_PROCESS_COUNT = 16;

export interface OwnerTransfer {
  /** The processes whose control this call has passed to the new key. */
  passed: Hex[];
  /** The processes with a controller at their spawn that the new key does not control, each with the cause. */
  remaining: { process: Hex; cause: string }[];
  /**
   * Those of `remaining` whose controller is not a key that the new one has replaced.
   * It is a key, a process or null. The owner or a thief may have set it.
   */
  otherControllers: { process: Hex; controller: Hex | null }[];
}

export async function transferOwner(
  client: Client,
  key: Signer,
  oldKey: Hex,
  newKey: Hex,
): Promise<OwnerTransfer> {
  const keys = { old: validateId("oldKey", oldKey), new: validateId("newKey", newKey) };
  let { policy } = await client.getCurrentRegistry();
  if (policy.successors.get(keys.old) !== keys.new)
    ({ policy } = await client.changePolicy(key, { kind: "transferOwner", ...keys }));
  const transfer: OwnerTransfer = { passed: [], remaining: [], otherControllers: [] };
  const describeController = (controller: Hex | null) => {
    if (controller === null)
      return "it has no controller any more; if a thief has replaced its module, pause it";
    if (controller.length !== keys.new.length)
      return `process ${controller} controls it; if that is a thief's process, the administrator stops it with \`veract pause ${controller}\``;
    // A thief may have transferred the controlling key's rights too.
    const holder = policy.successors.get(controller) ?? controller;
    return `key ${controller} controls it; if that is a thief's key, the administrator stops it with \`veract policy revoke ${holder}\``;
  };
  const passControl = async (process: Hex) => {
    const { module, controller, isRetired } = await client.readCode(process);
    const hasFailedSpawn = module === null && controller === null;
    if (isRetired || hasFailedSpawn || controller === keys.new) return;
    if (controller === null || policy.successors.get(controller) !== keys.new) {
      transfer.otherControllers.push({ process, controller });
      throw new Error(describeController(controller));
    }
    if (controller !== key.publicKey)
      throw new Error(`only key ${controller} can pass on its control`);
    const { status } = (await client.setController(key, process, keys.new)).outcome;
    if (status !== "success") throw new Error(`the change of controller has the status ${status}`);
    transfer.passed.push(process);
  };
  for (const owner of listHeldOwners(policy, keys.new)) {
    const processes = client.findProcesses({ owner });
    const passProcesses = async () => {
      for await (const process of processes) {
        if (isImmutable(process)) continue;
        await passControl(process).catch((error: unknown) =>
          transfer.remaining.push({ process, cause: describeError(error) }),
        );
      }
    };
    await Promise.all(Array.from({ length: CONCURRENT_PROCESS_COUNT }, passProcesses));
  }
  return transfer;
}
