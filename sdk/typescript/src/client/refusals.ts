/** Proves a gateway's refusal, from the request itself or from fresh reports of a storage majority. */

import { getModule } from "../protocol/body.js";
import { InvalidInputError, UnavailableError } from "../errors.js";
import type { Hex } from "../protocol/bytes.js";
import { isSignatureValid } from "../protocol/keys.js";
import {
  type ClientMessage,
  getShard,
  hashClientMessage,
  MAX_PAYLOAD_BYTES,
} from "../protocol/message.js";
import type { Registry } from "../protocol/registry.js";
import type { Refusal } from "../protocol/report.js";
import type { Connection, RefusalRule } from "./connection.js";
import type { Gateway } from "./gateway.js";
import { validateMessage } from "./signing.js";

/** Returns a registry that has `shard`, or else the current one. The network may have added it. */
export async function loadShard(
  connection: Connection,
  gateway: Gateway,
  shard: number,
): Promise<Registry> {
  const { registry } = connection;
  return shard < registry.parameters.shardCount ? registry : connection.confirmRegistry(gateway);
}

export interface ReadSubject {
  process?: Hex;
  /** The slot that must exist. */
  slot?: bigint;
  payload?: Uint8Array;
}

export function defineReadRule(
  connection: Connection,
  { process, slot, payload }: ReadSubject,
): RefusalRule {
  const findCause = async (gateway: Gateway) => {
    if (process === undefined) return undefined;
    const unknownProcess = `unknown process ${process}`;
    const { parameters } = await loadShard(connection, gateway, getShard(process));
    if (getShard(process) >= parameters.shardCount) return unknownProcess;
    if (payload && payload.length > MAX_PAYLOAD_BYTES)
      return `payload size in bytes is ${payload.length}, above the limit of ${MAX_PAYLOAD_BYTES}`;
    if (slot === undefined) return undefined;
    if (slot < 1n) return "slots start at 1";
    const quorum = await connection.fetchReports(gateway, process);
    const lastSlot = quorum.getMaximum(({ lastSlot }) => lastSlot);
    if (lastSlot === 0n) return unknownProcess;
    return slot > lastSlot ? `slot ${slot} is beyond the last slot, ${lastSlot}` : undefined;
  };
  return {
    proveRefusal: async (gateway) => {
      const cause = await findCause(gateway);
      return cause === undefined ? undefined : new InvalidInputError(cause);
    },
  };
}

/** `unansweredCount` copies of `message` were sent earlier, and no gateway has refused them. */
export function defineMessageRule(
  connection: Connection,
  message: ClientMessage,
  unansweredCount = 0,
): RefusalRule {
  return {
    recordAttempt: () => unansweredCount++,
    proveRefusal: async (gateway) => {
      unansweredCount--;
      const refusal = await findMessageRefusal(connection, gateway, message);
      if (!refusal) return undefined;
      if (refusal.isPermanent || unansweredCount === 0) return new InvalidInputError(refusal.cause);
      return new UnavailableError(
        `${refusal.cause}; an unanswered copy takes a slot if that changes before it expires`,
      );
    },
  };
}

async function findMessageRefusal(
  connection: Connection,
  gateway: Gateway,
  message: ClientMessage,
): Promise<Refusal | undefined> {
  const registry = await loadShard(connection, gateway, getShard(message.target));
  const messageId = hashClientMessage(message);
  const cause = validateMessage(registry, message);
  if (cause) return { cause, isPermanent: true };
  if (!(await isSignatureValid(registry.networkId, message.sender, messageId, message.signature)))
    return { cause: `invalid signature by ${message.sender}`, isPermanent: true };
  const quorum = await connection.fetchReports(gateway, message.target, messageId);
  if (quorum.hasMessage) return undefined;
  return (
    quorum.findRefusal(message) ??
    findRegistryRefusal(await connection.confirmRegistry(gateway), message)
  );
}

/** Applies the admission rules that depend only on the `registry`. */
function findRegistryRefusal(registry: Registry, { body }: ClientMessage): Refusal | undefined {
  const module = getModule(body);
  if (module && !registry.hasModule(module))
    return { cause: `unknown module ${module}`, isPermanent: false };
  return undefined;
}
