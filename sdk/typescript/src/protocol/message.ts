/** Messages, log entries and the ids derived from them. */

import { ensureAtMost, ensureEqual } from "../errors.js";
import type { Hex } from "./bytes.js";
import {
  bool,
  bytes,
  type Decoded,
  defineOption,
  defineStruct,
  defineUnion,
  u16,
  u32,
  u64,
  u8,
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

export const VM_VERSION = 1;
export const MAX_PAYLOAD_BYTES = 1 << 20;
export const MAX_MEMORY_PAGES = 16_384;
const MAX_FUEL_PER_MESSAGE = 20_000_000_000n;

export const spawnCodec = defineStruct({
  module: hashCodec,
  vmVersion: u8,
  memoryPages: u32,
  fuelPerMessage: u64,
  owner: publicKeyCodec,
});
export const bodyCodec = defineStruct({ spawn: defineOption(spawnCodec), payload: bytes });
const unsignedFields = {
  sender: publicKeyCodec,
  target: processIdCodec,
  nonce: u64,
  expiresAt: u64,
  body: bodyCodec,
};
export const clientMessageCodec = defineStruct({ ...unsignedFields, signature: signatureCodec });
const originFields = { source: processIdCodec, sourceSlot: u64, outboxIndex: u16 };
const deliveryCodec = defineStruct({
  ...originFields,
  target: processIdCodec,
  sequence: u64,
  cascade: cascadeIdCodec,
  body: bodyCodec,
});
export const timerCodec = defineStruct({ target: processIdCodec, sourceSlot: u64, wakeTime: u64 });
export const messageCodec = defineUnion({
  client: clientMessageCodec,
  delivery: deliveryCodec,
  timer: timerCodec,
});
const creatorCodec = defineUnion({
  client: defineStruct({ sender: publicKeyCodec, nonce: u64 }),
  delivery: defineStruct(originFields),
});
const linkFields = { previous: hashCodec, slot: u64, timestamp: u64, isModuleMissing: bool };
export const entryCodec = defineStruct({ ...linkFields, message: messageCodec });

export type Spawn = Decoded<typeof spawnCodec>;
export type Body = Decoded<typeof bodyCodec>;
export type ClientMessage = Decoded<typeof clientMessageCodec>;
export type Timer = Decoded<typeof timerCodec>;
export type Message = Decoded<typeof messageCodec>;
export type Entry = Decoded<typeof entryCodec>;

/** An entry with the values that are derived from it. */
export interface HashedEntry extends Entry {
  process: Hex;
  messageId: Hex;
  logHash: Hex;
}

/** Returns the id of a client message, which its sender signs. */
export const hashClientMessage = defineHash(HashTag.clientMessage, defineStruct(unsignedFields));
export const hashDelivery = defineHash(HashTag.delivery, deliveryCodec);
export const hashTimer = defineHash(HashTag.timer, timerCodec);
/** Returns the log hash at slot 0. */
export const hashLogStart = defineHash(
  HashTag.logStart,
  defineStruct({ networkId: hashCodec, process: processIdCodec }),
);
const hashLogLink = defineHash(
  HashTag.logLink,
  defineStruct({ entry: defineStruct(linkFields), messageId: hashCodec }),
);
const hashSpawn = defineHash(
  HashTag.spawn,
  defineStruct({ creator: creatorCodec, spawn: spawnCodec, payload: bytes }),
);

/** Returns the message id. */
export function hashMessage(message: Message): Hex {
  if (message.kind === "client") return hashClientMessage(message);
  return message.kind === "delivery" ? hashDelivery(message) : hashTimer(message);
}

export function hashEntry(entry: Entry): HashedEntry {
  const { previous, slot, timestamp, isModuleMissing, message } = entry;
  const messageId = hashMessage(message);
  const logHash = hashLogLink({ entry, messageId });
  return {
    previous,
    slot,
    timestamp,
    isModuleMissing,
    message,
    process: message.target,
    messageId,
    logHash,
  };
}

export function getShard(process: Hex): number {
  return parseInt(process.slice(0, 4), 16);
}

/** Returns the process that sent `message`, or undefined for a client message. */
export function getSource(message: Message): Hex | undefined {
  if (message.kind === "client") return undefined;
  return message.kind === "delivery" ? message.source : message.target;
}

export function getSpawn(message: Message): Spawn | null {
  return message.kind === "timer" ? null : message.body.spawn;
}

export function getCascadeId({ message, messageId }: HashedEntry): Hex {
  return message.kind === "delivery"
    ? message.cascade
    : message.target.slice(0, 4) + messageId.slice(0, 28);
}

export function deriveProcessId(
  shard: number,
  creator: Decoded<typeof creatorCodec>,
  spawn: Spawn,
  payload: Uint8Array,
): Hex {
  return shard.toString(16).padStart(4, "0") + hashSpawn({ creator, spawn, payload }).slice(0, 44);
}

export function checkSpawnLimits(spawn: Spawn): void {
  ensureEqual("VM version", spawn.vmVersion, VM_VERSION);
  ensureAtMost("memory page count", spawn.memoryPages, MAX_MEMORY_PAGES);
  ensureAtMost("fuel per message", spawn.fuelPerMessage, MAX_FUEL_PER_MESSAGE);
}

export function checkWellFormed(message: Message, shardCount: number): void {
  ensureAtMost("target shard", getShard(message.target), shardCount - 1);
  if (message.kind === "timer") return;
  if (message.kind === "delivery")
    ensureAtMost("source shard", getShard(message.source), shardCount - 1);
  const { spawn, payload } = message.body;
  ensureAtMost("payload size in bytes", payload.length, MAX_PAYLOAD_BYTES);
  if (!spawn) return;
  checkSpawnLimits(spawn);
  ensureEqual(
    "spawn target",
    message.target,
    deriveProcessId(getShard(message.target), message, spawn, payload),
  );
  if (message.kind === "client") ensureEqual("spawn owner", spawn.owner, message.sender);
}
