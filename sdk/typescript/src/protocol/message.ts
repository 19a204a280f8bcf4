/** Messages, log entries and the ids derived from them. */

import { ensure, ensureAtMost, ensureEqual } from "../errors.js";
import {
  type Body,
  bodyCodec,
  getAttachment,
  MAX_ATTACHMENT_BYTES,
  type Spawn,
  spawnCodec,
} from "./body.js";
import type { Hex } from "./bytes.js";
import {
  bytes,
  type Codec,
  type Decoded,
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

export const MAX_PAYLOAD_BYTES = 1 << 20;
export const MAX_MEMORY_PAGES = 16_384;
export const MAX_FUEL_PER_MESSAGE = 20_000_000_000n;
/** Digits 4 to 7 of the id of a process that is spawned with a controller. */
const CONTROLLER_MARKER = "c0de";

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
/**
 * The bits of an entry's `flags`. With `version6`, bits 8 to 15 are marks, from `correction` on,
 * and the bits from 16 on are the shard count.
 */
export const EntryFlag = {
  moduleMissing: 1,
  paused: 2,
  scaledLimits: 4,
  checkedInterface: 8,
  arrivalOrder: 16,
  version5: 32,
  version6: 64,
  correction: 256,
  spreadSpawns: 512,
  checkedExport: 1024,
} as const;
/** The flags from `scaledLimits` to `version5`. `version6` implies them, and excludes their bits. */
const LEGACY_BITS = 0b11_1100;
const CURRENT_BITS = EntryFlag.moduleMissing | EntryFlag.paused | EntryFlag.version6;

/** Whether `flags` have or imply `flag`. */
export function hasFlag(flags: number, flag: number): boolean {
  return ((flags & EntryFlag.version6 ? flags | LEGACY_BITS : flags) & flag) !== 0;
}

/** Whether the entry holds a true delivery whose sequence number a false one has taken. */
export function isCorrection({ flags }: { flags: number }): boolean {
  return (flags & EntryFlag.correction) !== 0;
}

/** Returns the version of the VM's rules, from 3 to 6. Those of version 3 also serve the earlier ones. */
export function getEntryVersion(flags: number): number {
  if (flags & EntryFlag.version6) return 6;
  if (!(flags & EntryFlag.arrivalOrder)) return 3;
  return flags & EntryFlag.version5 ? 5 : 4;
}

/** Returns the network's shard count when the entry was signed, which entries before version 6 lack. */
export function getEntryShardCount(flags: number): number | undefined {
  return flags & EntryFlag.version6 ? flags >>> 16 : undefined;
}

/** Returns the number of shards over which the slot spreads the spawns that name none; 0 if it does not. */
export function getSpreadShardCount(flags: number): number {
  return flags & EntryFlag.spreadSpawns ? (getEntryShardCount(flags) ?? 0) : 0;
}

export const entryFlagsCodec: Codec<number> = {
  read(reader) {
    const flags = u8.read(reader);
    if (flags < EntryFlag.version6) return flags;
    const marks = u8.read(reader);
    ensure(
      (flags & ~CURRENT_BITS) === 0 && marks <= 7,
      () => `an entry has the unknown flags ${flags} or marks ${marks}`,
    );
    return flags + marks * 2 ** 8 + u16.read(reader) * 2 ** 16;
  },
  write: (writer, flags) => (flags & EntryFlag.version6 ? u32 : u8).write(writer, flags),
};
const linkFields = { previous: hashCodec, slot: u64, timestamp: u64, flags: entryFlagsCodec };
export const entryCodec = defineStruct({ ...linkFields, message: messageCodec });

export { type Body, bodyCodec, type Spawn, spawnCodec };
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
export const hashLogLink = defineHash(
  HashTag.logLink,
  defineStruct({ entry: defineStruct(linkFields), messageId: hashCodec }),
);
const hashSpawn = defineHash(
  HashTag.spawn,
  defineStruct({ creator: creatorCodec, spawn: spawnCodec, payload: bytes }),
);

/** Returns the sender that the guest sees: for a deferred copy, that of its original. */
export function getOriginalSender(message: Exclude<Message, { kind: "timer" }>): Hex {
  const sender = message.kind === "client" ? message.sender : message.source;
  return message.body.deferral?.sender ?? sender;
}

/** Returns the message id. */
export function hashMessage(message: Message): Hex {
  if (message.kind === "client") return hashClientMessage(message);
  return message.kind === "delivery" ? hashDelivery(message) : hashTimer(message);
}

export function hashEntry(entry: Entry): HashedEntry {
  const { previous, slot, timestamp, flags, message } = entry;
  const messageId = hashMessage(message);
  const logHash = hashLogLink({ entry, messageId });
  return {
    previous,
    slot,
    timestamp,
    flags,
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

/** Returns the id of the cascade that a client's message or a timer starts. */
export function deriveCascadeId(target: Hex, messageId: Hex): Hex {
  return target.slice(0, 4) + messageId.slice(0, 28);
}

export function getCascadeId({ message, messageId }: HashedEntry): Hex {
  return message.kind === "delivery" ? message.cascade : deriveCascadeId(message.target, messageId);
}

export function deriveProcessId(
  shard: number,
  creator: Decoded<typeof creatorCodec>,
  spawn: Spawn,
  payload: Uint8Array,
): Hex {
  const marker = spawn.controller ? CONTROLLER_MARKER : "";
  const hash = hashSpawn({ creator, spawn, payload });
  return shard.toString(16).padStart(4, "0") + marker + hash.slice(marker.length, 44);
}

/** Whether the id proves that the code never changes. One immutable id in 65,536 does not. */
export function isImmutable(process: Hex): boolean {
  return process.slice(4, 8).toLowerCase() !== CONTROLLER_MARKER;
}

export function checkSpawnLimits(spawn: Spawn): void {
  ensureEqual("VM version", spawn.vmVersion, spawn.controller ? 2 : 1);
  ensureAtMost("memory page count", spawn.memoryPages, MAX_MEMORY_PAGES);
  ensureAtMost("fuel per message", spawn.fuelPerMessage, MAX_FUEL_PER_MESSAGE);
}

export function checkWellFormed(message: Message, shardCount: number): void {
  ensureAtMost("target shard", getShard(message.target), shardCount - 1);
  if (message.kind === "timer") return;
  if (message.kind === "delivery")
    ensureAtMost("source shard", getShard(message.source), shardCount - 1);
  const { spawn, payload, action, replyRequest, deferral } = message.body;
  ensure(
    !deferral || (getSource(message) === message.target && !spawn),
    "a deferred copy must be from a process to itself, and no spawn",
  );
  ensureAtMost("payload size in bytes", payload.length, MAX_PAYLOAD_BYTES);
  const attachment = getAttachment(message.body);
  if (attachment) {
    ensureAtMost("attachment size in bytes", attachment.length, MAX_ATTACHMENT_BYTES);
    ensure(message.kind === "delivery", "a client message cannot be a reply or request one");
    ensure(!replyRequest || action?.kind !== "reply", "a reply cannot request a reply");
  }
  if (!spawn) return;
  checkSpawnLimits(spawn);
  ensureEqual(
    "spawn target",
    message.target,
    deriveProcessId(getShard(message.target), message, spawn, payload),
  );
  if (message.kind === "client") ensureEqual("spawn owner", spawn.owner, message.sender);
}
