/** Pauses, throttles, limits and admission. No log or proof depends on them. */

import { ensure } from "../errors.js";
import type { Hex } from "./bytes.js";
import {
  bool,
  type Codec,
  type Decoded,
  defineOption,
  defineStruct,
  defineUnion,
  u16,
  u32,
  u64,
} from "./codec.js";
import {
  cascadeIdCodec,
  defineHash,
  hashCodec,
  HashTag,
  processIdCodec,
  publicKeyCodec,
  signatureCodec,
} from "./hash.js";

const scopeCodec = defineUnion({
  process: defineStruct({ process: processIdCodec }),
  owner: defineStruct({ owner: publicKeyCodec }),
});
const boundsCodec = defineStruct({
  maxPayloadBytes: defineOption(u32),
  messagesPerSecond: defineOption(u32),
});
const limitsCodec = defineStruct({
  bytesPerSecond: defineOption(u64),
  maxProcesses: defineOption(u64),
  maxModules: defineOption(u64),
  maxCascadeBytes: defineOption(u64),
});

type Update<T> = { [Name in keyof T]?: NonNullable<T[Name]> | undefined };

/** Encodes an omitted field as `codec` does `null`, which there means unlimited and here unchanged. */
function defineUpdate<T extends object>(codec: Codec<T>, names: (keyof T)[]): Codec<Update<T>> {
  return {
    read(reader) {
      const fields = Object.entries(codec.read(reader)).filter(([, value]) => value !== null);
      return Object.fromEntries(fields) as Update<T>;
    },
    write(writer, update) {
      for (const [name, value] of Object.entries(update)) {
        ensure(names.includes(name as keyof T), `${name} is not one of ${names.join(", ")}`);
        ensure(value !== null, `${name} is null; omit it to keep its value`);
      }
      const fields = names.map((name) => [name, update[name] ?? null]);
      codec.write(writer, Object.fromEntries(fields) as T);
    },
  };
}

export const policyActionCodec = defineUnion({
  pause: defineStruct({ scope: scopeCodec }),
  resume: defineStruct({ scope: scopeCodec }),
  setStrangerBounds: defineStruct({ scope: scopeCodec, bounds: defineOption(boundsCodec) }),
  unthrottle: defineStruct({ owner: publicKeyCodec }),
  setLimits: defineStruct({ owner: publicKeyCodec, limits: limitsCodec }),
  setAdmitted: defineStruct({ owner: publicKeyCodec, isAdmitted: bool }),
  setClosed: defineStruct({ isClosed: bool }),
  updateLimits: defineStruct({
    owner: publicKeyCodec,
    limits: defineUpdate(limitsCodec, [
      "bytesPerSecond",
      "maxProcesses",
      "maxModules",
      "maxCascadeBytes",
    ]),
  }),
  updateStrangerBounds: defineStruct({
    scope: scopeCodec,
    bounds: defineUpdate(boundsCodec, ["maxPayloadBytes", "messagesPerSecond"]),
  }),
  resetStrangerBounds: defineStruct({ scope: scopeCodec }),
  transferOwner: defineStruct({ old: publicKeyCodec, new: publicKeyCodec }),
  transferOwnerV2: defineStruct({
    old: publicKeyCodec,
    new: publicKeyCodec,
    acceptance: defineOption(signatureCodec),
  }),
});
const commandFields = { signer: publicKeyCodec, sequence: u64, action: policyActionCodec };
export const policyCommandCodec = defineStruct({ ...commandFields, signature: signatureCodec });
export const policyConfirmationCodec = defineStruct({
  registryVersion: u64,
  signature: signatureCodec,
});
const runawayCodec = defineUnion({
  cascade: defineStruct({ cascade: cascadeIdCodec }),
  timers: defineStruct({}),
});
export const usageCodec = defineStruct({
  owner: publicKeyCodec,
  usage: defineUnion({
    runaway: defineStruct({ runaway: runawayCodec }),
    processes: defineStruct({ processCount: u64, shardCount: u16 }),
  }),
});

export type PolicyScope = Decoded<typeof scopeCodec>;
export type PolicyAction = Decoded<typeof policyActionCodec>;
export type PolicyCommand = Decoded<typeof policyCommandCodec>;
export type Runaway = Decoded<typeof runawayCodec>;

export const hashPolicyCommand = defineHash(HashTag.policyCommand, defineStruct(commandFields));
export const hashPolicyConfirmation = defineHash(
  HashTag.policyConfirmation,
  defineStruct({ commandSignature: signatureCodec, registryVersion: u64 }),
);
const hashTransferAcceptance = defineHash(
  HashTag.transferAcceptance,
  defineStruct({ old: publicKeyCodec, new: publicKeyCodec, transferCount: u64 }),
);
export const hashModuleUpload = defineHash(HashTag.moduleUpload, hashCodec);

/** What the certified registry records say about admission, pauses and throttles. */
export interface Policy {
  administrator: Hex;
  isClosed: boolean;
  admittedKeys: Set<Hex>;
  /** The keys that have paused each process id or owner key. */
  pauseSigners: Map<Hex, Set<Hex>>;
  /** The throttled runaways of each owner. */
  runaways: Map<Hex, Runaway[]>;
  /** The key that has the rights of each transferred owner. */
  successors: Map<Hex, Hex>;
  /** The reverse of `successors`. */
  heldOwners: Map<Hex, Set<Hex>>;
  /** The owners that each replaced key held when it was replaced. */
  formerOwners: Map<Hex, Hex[]>;
  /** The holder of each owner after each transfer that has moved it. */
  holderHistories: Map<Hex, Hex[]>;
  revokedKeys: Set<Hex>;
  /** The signatures of each key's commands. A command's `sequence` is its index. */
  signatures: Map<Hex, Hex[]>;
}

export function createPolicy(administrator: Hex, admittedKeys: Hex[] | undefined): Policy {
  return {
    administrator,
    isClosed: admittedKeys !== undefined,
    admittedKeys: new Set(admittedKeys),
    pauseSigners: new Map(),
    runaways: new Map(),
    successors: new Map(),
    heldOwners: new Map(),
    formerOwners: new Map(),
    holderHistories: new Map(),
    revokedKeys: new Set(),
    signatures: new Map(),
  };
}

/** Whether `process`, which belongs to `owner`, is paused. */
export function isPaused(policy: Policy, process: Hex, owner: Hex): boolean {
  return [process, owner].some((id) =>
    [owner, policy.administrator].some((signer) => policy.pauseSigners.get(id)?.has(signer)),
  );
}

/** Returns the processes whose lanes enforce `action` before its call returns. */
export function findEnforcedScope(action: PolicyAction): PolicyScope | undefined {
  if (action.kind === "transferOwner" || action.kind === "transferOwnerV2")
    return { kind: "owner", owner: action.old };
  return action.kind === "pause" ? action.scope : undefined;
}

/** Returns `key`, followed by the owners that were transferred to it. */
export function listHeldOwners(policy: Policy, key: Hex): Hex[] {
  return [key, ...(policy.heldOwners.get(key) ?? [])];
}

/**
 * Returns the owners that a transfer moves: `keys.old` and those that it holds.
 * If it was replaced, the administrator also takes back those that it held then, unless `keys.new` has held them.
 */
export function listTransferredOwners(
  policy: Policy,
  keys: { old: Hex; new: Hex },
  isAdministrator: boolean,
): Hex[] {
  const formerOwners = (isAdministrator ? policy.formerOwners.get(keys.old) : undefined) ?? [];
  const isUnreceived = (owner: Hex) => !policy.holderHistories.get(owner)?.includes(keys.new);
  return [...listHeldOwners(policy, keys.old), ...formerOwners.filter(isUnreceived)];
}

/** Returns each key that has held an owner of `holder`, or that such an owner has held, unless `holder` has it. */
export function listOtherHolders(policy: Policy, holder: Hex): { owner: Hex; holder: Hex }[] {
  const [held, linked] = [new Set(listHeldOwners(policy, holder)), new Set<Hex>()];
  for (const [owner, holders] of policy.holderHistories)
    for (const key of holders)
      if (held.has(owner) !== held.has(key)) linked.add(held.has(owner) ? key : owner);
  return [...linked]
    .sort()
    .map((owner) => ({ owner, holder: policy.successors.get(owner) ?? owner }));
}

/** Returns what `keys.new` signs to accept the next transfer of `keys.old`. */
export function computeAcceptanceDigest(policy: Policy, keys: { old: Hex; new: Hex }): Hex {
  const transferCount = BigInt(policy.holderHistories.get(keys.old)?.length ?? 0);
  return hashTransferAcceptance({ ...keys, transferCount });
}

/** Applies a `command` that the control lane has certified, and so has found authorized. */
export function applyPolicyCommand(policy: Policy, command: PolicyCommand): void {
  const { signer, action, signature } = command;
  const isAdministrator = signer === policy.administrator;
  appendItem(policy.signatures, signer, signature);
  // A command applies once for each owner that its subject holds.
  const listOwners = (key: Hex) =>
    listHeldOwners(policy, key).filter(
      (owner) => isAdministrator || owner !== policy.administrator,
    );
  if (action.kind === "pause" || action.kind === "resume") {
    const { scope } = action;
    for (const owner of listOwners(scope.kind === "owner" ? scope.owner : signer)) {
      const id = scope.kind === "process" ? scope.process : owner;
      const signers = policy.pauseSigners.get(id) ?? new Set();
      policy.pauseSigners.set(id, signers);
      if (action.kind === "pause") signers.add(isAdministrator ? signer : owner);
      else if (isAdministrator) signers.clear();
      else signers.delete(owner);
    }
  } else if (action.kind === "unthrottle") {
    for (const owner of listOwners(action.owner)) policy.runaways.delete(owner);
  } else if (action.kind === "setAdmitted") {
    for (const owner of listOwners(action.owner)) setAdmitted(policy, owner, action.isAdmitted);
  } else if (action.kind === "setClosed") {
    policy.isClosed = action.isClosed;
  } else if (action.kind === "transferOwner") {
    transferOwner(policy, action, listHeldOwners(policy, action.old), isAdministrator);
  } else if (action.kind === "transferOwnerV2") {
    const moved = listTransferredOwners(policy, action, isAdministrator);
    transferOwner(policy, action, moved, isAdministrator);
    if (isAdministrator && action.new === policy.administrator)
      for (const owner of moved) setAdmitted(policy, owner, true);
  }
}

export function setAdmitted(policy: Policy, key: Hex, isAdmitted: boolean): void {
  policy.admittedKeys[isAdmitted ? "add" : "delete"](key);
  policy.revokedKeys[isAdmitted ? "delete" : "add"](key);
}

function transferOwner(
  policy: Policy,
  keys: { old: Hex; new: Hex },
  moved: Hex[],
  isAdministrator: boolean,
): void {
  if (!policy.successors.has(keys.old))
    policy.formerOwners.set(keys.old, [...(policy.heldOwners.get(keys.old) ?? [])]);
  const held = policy.heldOwners.get(keys.new) ?? new Set<Hex>();
  policy.heldOwners.set(keys.new, held);
  for (const owner of moved) {
    policy.heldOwners.get(policy.successors.get(owner) ?? owner)?.delete(owner);
    held.add(owner);
    policy.successors.set(owner, keys.new);
    appendItem(policy.holderHistories, owner, keys.new);
  }
  const isAdmitted = policy.admittedKeys.has(keys.old) || policy.admittedKeys.has(keys.new);
  if (isAdministrator && isAdmitted && !policy.revokedKeys.has(keys.new))
    for (const key of [...moved, keys.new]) setAdmitted(policy, key, true);
}

/** Makes `key` the administrator, and the signer of the previous one's pauses. */
export function replaceAdministrator(policy: Policy, key: Hex): void {
  for (const signers of policy.pauseSigners.values())
    if (signers.delete(policy.administrator)) signers.add(key);
  if (key !== policy.administrator && !policy.admittedKeys.has(policy.administrator))
    policy.revokedKeys.add(policy.administrator);
  policy.administrator = key;
}

export function applyUsage(policy: Policy, { owner, usage }: Decoded<typeof usageCodec>): void {
  if (usage.kind === "runaway") appendItem(policy.runaways, owner, usage.runaway);
}

function appendItem<T>(lists: Map<Hex, T[]>, key: Hex, item: T): void {
  const list = lists.get(key) ?? [];
  list.push(item);
  lists.set(key, list);
}
