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
  /** The processes that a key other than the new one may control, each with the cause and the remedy. */
  remaining: { process: Hex; cause: string }[];
  /**
   * Those of `remaining` whose controller the new key has not replaced.
   * If it is a thief's key, the administrator revokes it.
   */
  otherControllers: { process: Hex; controller: Hex }[];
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
  const passControl = async (process: Hex) => {
    const { controller, isRetired } = await client.readCode(process);
    const isKey = controller?.length === keys.new.length;
    if (isRetired || !isKey || controller === keys.new) return;
    // A thief may have transferred the controlling key's rights too.
    const holder = policy.successors.get(controller) ?? controller;
    if (holder !== keys.new) {
      transfer.otherControllers.push({ process, controller });
      throw new Error(
        `key ${controller} controls it; if that is a thief's key, the administrator stops it with \`veract policy revoke ${holder}\``,
      );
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
