/** Replaces an owner's key: in the policy, and as the controller of its processes. */

import { describeError, InvalidInputError } from "../errors.js";
import type { Hex } from "../protocol/bytes.js";
import { signDigest, type Signer } from "../protocol/keys.js";
import { isImmutable } from "../protocol/message.js";
import {
  computeAcceptanceDigest,
  listHeldOwners,
  listOtherHolders,
  listTransferredOwners,
  type Policy,
} from "../protocol/policy.js";
import type { Client } from "./client.js";
import type { Connection } from "./connection.js";
import { validateId } from "./paths.js";
import { waitForEnforcement } from "./policy.js";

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
  /**
   * The keys that have held an owner of the new key, or that such an owner has held, and whose rights a third key has.
   * A thief's key is one, and so is each owner that it keeps.
   */
  otherHolders: { owner: Hex; holder: Hex }[];
}

/** Returns a policy that has the transfer, once every lane enforces it. */
async function recordTransfer(
  client: Client,
  connection: Connection,
  key: Signer,
  keys: { old: Hex; new: Hex },
  newSigner: Signer | undefined,
): Promise<Policy> {
  const registry = await client.getCurrentRegistry();
  const { policy } = registry;
  const owners = listTransferredOwners(policy, keys, key.publicKey === policy.administrator);
  if (owners.every((owner) => policy.successors.get(owner) === keys.new)) {
    await waitForEnforcement(connection, { kind: "owner", owner: keys.old }, registry.version);
    return policy;
  }
  // A gateway's refusal is no verdict, so the command would otherwise be retried until its timeout.
  if (!newSigner && key.publicKey !== policy.administrator)
    throw new InvalidInputError(
      `newKey ${keys.new} is only a public key; unless the administrator transfers, pass its SecretKey or Signer`,
    );
  if (policy.revokedKeys.has(keys.new) && keys.new !== policy.administrator)
    throw new InvalidInputError(`newKey ${keys.new} was revoked, so it could use no right`);
  const digest = computeAcceptanceDigest(policy, keys);
  const acceptance = newSigner
    ? await signDigest(newSigner, registry.getHistoryId(), digest)
    : null;
  return (await client.changePolicy(key, { kind: "transferOwnerV2", ...keys, acceptance })).policy;
}

export async function transferOwner(
  client: Client,
  connection: Connection,
  key: Signer,
  oldKey: Hex,
  newKey: Signer | Hex,
): Promise<OwnerTransfer> {
  const [newPublicKey, newSigner] =
    typeof newKey === "object" ? [newKey.publicKey, newKey] : [newKey];
  const keys = { old: validateId("oldKey", oldKey), new: validateId("newKey", newPublicKey) };
  const policy = await recordTransfer(client, connection, key, keys, newSigner);
  const otherHolders = listOtherHolders(policy, keys.new).filter(
    ({ holder }) => holder !== key.publicKey,
  );
  const transfer: OwnerTransfer = { passed: [], remaining: [], otherControllers: [], otherHolders };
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
