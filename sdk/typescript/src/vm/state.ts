/** The Merkle DAG of a process state: root, groups, and leaves of memory chunks. */

import { ensure, ensureAtMost, ensureEqual } from "../errors.js";
import {
  areBytesEqual,
  concatenateBytes,
  decodeHex,
  encodeHex,
  type Hex,
} from "../protocol/bytes.js";
import {
  bool,
  type Decoded,
  defineList,
  defineOption,
  defineStruct,
  encode,
  Reader,
  u16,
  u32,
  u64,
  u8,
} from "../protocol/codec.js";
import { hashCodec, hashObject, processIdCodec } from "../protocol/hash.js";
import { isStrictlyAscending } from "../protocol/merkle.js";
import { checkSpawnLimits, spawnCodec, timerCodec } from "../protocol/message.js";
import { arrivalQueueCodec, isArrivalQueueValid } from "./arrival-queue.js";
import { copyScanCodec, isCopyScanValid } from "./legacy/copy-scan.js";
import {
  areQueuesValid,
  type DeferredQueues,
  deferredQueuesCodec,
} from "./legacy/sender-queues.js";
import { timerProgressCodec } from "./legacy/timer-progress.js";
import { timersRecordCodec } from "./timers.js";

export const CHUNK_BYTES = 1024;
const ZERO_CHUNK = new Uint8Array(CHUNK_BYTES);
const ROOT_TAG = "R".charCodeAt(0);
/** A state lists this many of its latest upgrades. */
export const MAX_LISTED_UPGRADE_COUNT = 1024;

/** An object that consists of a tag, a bit mask and the children that are present. */
interface SparseFormat {
  tag: number;
  childCount: number;
  childBytes: number;
  /** The bytes of memory that one child covers. */
  childSpan: number;
}

const LEAF: SparseFormat = {
  tag: "L".charCodeAt(0),
  childCount: 16,
  childBytes: CHUNK_BYTES,
  childSpan: CHUNK_BYTES,
};
const GROUP: SparseFormat = {
  tag: "G".charCodeAt(0),
  childCount: 64,
  childBytes: 32,
  childSpan: LEAF.childCount * CHUNK_BYTES,
};
const GROUP_SPAN = GROUP.childCount * GROUP.childSpan;

const groupsCodec = defineList(defineStruct({ index: u16, hash: hashCodec }));
const channelsCodec = defineList(defineStruct({ shard: u16, sequence: u64 }));
const upgradeCodec = defineStruct({ slot: u64, previousModule: hashCodec, module: hashCodec });
/** What version 2 adds. A root without any of it is encoded as version 1. */
const extensionCodec = defineStruct({
  unspawnedChannels: channelsCodec,
  isRetired: bool,
  upgrades: defineList(upgradeCodec, MAX_LISTED_UPGRADE_COUNT),
  timers: defineOption(timersRecordCodec),
});
/** What version 5 has instead of the arrival queue of version 4. */
const backlogCodec = defineStruct({
  arrivalQueue: defineOption(arrivalQueueCodec),
  earlyPages: defineList(hashCodec),
  hasFailedSpawn: bool,
  timerProgress: defineOption(timerProgressCodec),
  copyScan: defineOption(copyScanCodec),
});
const rootCodec = defineStruct({
  process: processIdCodec,
  shardCount: u16,
  position: defineStruct({ slot: u64, logHash: hashCodec, timestamp: u64 }),
  checkpointSlot: u64,
  fuelSinceCheckpoint: u64,
  spawned: defineOption(
    defineStruct({
      spawn: spawnCodec,
      pageCount: u32,
      globals: defineList(u64),
      timer: defineOption(timerCodec),
      channels: channelsCodec,
      groups: groupsCodec,
    }),
  ),
});

type Extension = Decoded<typeof extensionCodec>;
export type RootObject = Decoded<typeof rootCodec> &
  Extension &
  Decoded<typeof backlogCodec> & {
    deferred: DeferredQueues;
    /** What version 6 adds. A root has that version exactly if its last entry has. */
    pastSlotCount: number | null;
  };
/** A successful replacement of a process's code. */
export type Upgrade = Decoded<typeof upgradeCodec>;
type Groups = Decoded<typeof groupsCodec>;
/** Returns the object with `hash`, or throws. */
export type ObjectLookup = (hash: Hex) => Uint8Array;

function describesGuest({ isRetired, upgrades, timers }: Extension): boolean {
  return isRetired || upgrades.length > 0 || timers !== null;
}

function getVersion(root: RootObject): number {
  if (root.pastSlotCount !== null) return 6;
  if (root.earlyPages.length > 0 || root.hasFailedSpawn || root.timerProgress || root.copyScan)
    return 5;
  if (root.arrivalQueue) return 4;
  if (root.deferred.length > 0) return 3;
  return describesGuest(root) || root.unspawnedChannels.length > 0 ? 2 : 1;
}

export function hashRootObject(root: RootObject): Hex {
  const version = getVersion(root);
  const extension = version >= 2 ? encode(extensionCodec, root) : [];
  const deferred = version >= 3 ? encode(deferredQueuesCodec, root.deferred) : [];
  const queue = root.arrivalQueue ? encode(arrivalQueueCodec, root.arrivalQueue) : [];
  const backlog = version >= 5 ? encode(backlogCodec, root) : queue;
  const count = root.pastSlotCount === null ? [] : [root.pastSlotCount];
  const common = encode(rootCodec, root);
  return hashObject(
    concatenateBytes([[ROOT_TAG, version], common, extension, deferred, backlog, count]),
  );
}

export function decodeRootObject(object: Uint8Array): RootObject {
  const [tag, version = 0] = object;
  ensure(
    tag === ROOT_TAG && version >= 1 && version <= 6,
    "the state root is not a root object of version 1 to 6",
  );
  const reader = new Reader(object.subarray(2));
  const root = {
    ...rootCodec.read(reader),
    ...(version >= 2
      ? extensionCodec.read(reader)
      : { unspawnedChannels: [], isRetired: false, upgrades: [], timers: null }),
    deferred: version >= 3 ? deferredQueuesCodec.read(reader) : [],
    arrivalQueue: version === 4 ? arrivalQueueCodec.read(reader) : null,
    ...(version >= 5
      ? backlogCodec.read(reader)
      : { earlyPages: [], hasFailedSpawn: false, timerProgress: null, copyScan: null }),
    pastSlotCount: version === 6 ? u8.read(reader) : null,
  };
  ensureEqual("trailing byte count", reader.remainingLength, 0);
  ensureEqual("version of the root object", version, getVersion(root));
  checkRootObject(root);
  return root;
}

/** A compute unit chooses the start state of its statement, so no field is trusted. */
function checkRootObject(root: RootObject) {
  const { process, shardCount, position, checkpointSlot, spawned, unspawnedChannels } = root;
  ensureAtMost("checkpoint slot of the state", checkpointSlot, position.slot);
  ensure(
    isStrictlyAscending([
      ...(spawned?.channels ?? unspawnedChannels).map(({ shard }) => shard),
      shardCount,
    ]),
    `state channels must be strictly ascending and below the shard count ${shardCount}`,
  );
  ensure(
    spawned ? unspawnedChannels.length === 0 : !describesGuest(root),
    "the extension of the state contradicts its spawn",
  );
  ensure(
    spawned && !root.isRetired ? areQueuesValid(root.deferred) : root.deferred.length === 0,
    "the state has invalid queues of deferred messages",
  );
  ensure(
    !root.arrivalQueue || (spawned && !root.isRetired && isArrivalQueueValid(root.arrivalQueue)),
    "the state has an invalid arrival queue",
  );
  ensure(
    [spawned, root.hasFailedSpawn, root.earlyPages.length].filter(Boolean).length <= 1,
    "the state has more than one of a spawn, a failed spawn and early messages",
  );
  ensure(
    !root.timerProgress || (spawned && !root.isRetired),
    "the state has timer progress without a guest",
  );
  ensure(
    !root.copyScan || (root.deferred.length > 0 && isCopyScanValid(root.copyScan)),
    "the state has an invalid scan of deferred messages",
  );
  ensure(
    !root.pastSlotCount || spawned?.timer,
    "the state counts slots of timers, but has no timer",
  );
  if (!spawned) return;
  const { spawn, pageCount, globals, timer, groups } = spawned;
  checkSpawnLimits(spawn);
  ensureAtMost("page count of the state", pageCount, spawn.memoryPages);
  if (timer) {
    ensureEqual("target of the state's timer", timer.target, process);
    ensure(
      timer.sourceSlot >= 1n && timer.sourceSlot <= position.slot,
      "the state's timer is not from one of its slots",
    );
  }
  const isEmpty =
    pageCount + globals.length + groups.length === 0 && !timer && !root.timers && !spawn.controller;
  ensure(!root.isRetired || isEmpty, "the state of a retired process is not empty");
}

/** Hashes the object for the memory from `offset` on. Returns undefined if it has no children. */
function hashSparseObject(
  format: SparseFormat,
  offset: number,
  getChild: (offset: number) => Uint8Array | undefined,
): Hex | undefined {
  const mask = new Uint8Array(format.childCount / 8);
  const children: Uint8Array[] = [];
  for (let index = 0; index < format.childCount; index++) {
    const child = getChild(offset + index * format.childSpan);
    if (!child) continue;
    mask[index >> 3] = (mask[index >> 3] ?? 0) | (1 << (index & 7));
    children.push(child);
  }
  return children.length > 0
    ? hashObject(concatenateBytes([[format.tag], mask, ...children]))
    : undefined;
}

function visitSparseObject(
  format: SparseFormat,
  object: Uint8Array,
  offset: number,
  visitChild: (child: Uint8Array, offset: number) => void,
): void {
  const reader = new Reader(object);
  ensureEqual("tag of a state object", reader.readByte(), format.tag);
  const mask = reader.readBytes(format.childCount / 8);
  ensure(reader.remainingLength > 0, "a state object has no children");
  for (let index = 0; index < format.childCount; index++) {
    if ((mask[index >> 3] ?? 0) & (1 << (index & 7)))
      visitChild(reader.readBytes(format.childBytes), offset + index * format.childSpan);
  }
  ensureEqual("trailing byte count of a state object", reader.remainingLength, 0);
}

/** Whether the chunk of `memory` at `offset` equals that of `image`. */
export function isImageChunk(memory: Uint8Array, image: Uint8Array, offset: number): boolean {
  const original =
    offset < image.length ? image.subarray(offset, offset + CHUNK_BYTES) : ZERO_CHUNK;
  return areBytesEqual(memory.subarray(offset, offset + CHUNK_BYTES), original);
}

/** Returns the groups of the chunks in which `memory` differs from `image`, and of `redundantOffsets`. */
export function hashMemory(
  memory: Uint8Array,
  image: Uint8Array,
  redundantOffsets: ReadonlySet<number>,
): Groups {
  const getChangedChunk = (offset: number) => {
    if (offset >= memory.length) return undefined;
    const isAbsent = isImageChunk(memory, image, offset) && !redundantOffsets.has(offset);
    return isAbsent ? undefined : memory.subarray(offset, offset + CHUNK_BYTES);
  };
  const hashLeaf = (offset: number) => {
    const hash = hashSparseObject(LEAF, offset, getChangedChunk);
    return hash === undefined ? undefined : decodeHex(hash);
  };
  const groups: Groups = [];
  for (let index = 0; index * GROUP_SPAN < memory.length; index++) {
    const hash = hashSparseObject(GROUP, index * GROUP_SPAN, hashLeaf);
    if (hash) groups.push({ index, hash });
  }
  return groups;
}

/** Writes the chunks of `groups` over the image in `memory`. Returns the offsets of those that equal it. */
export function restoreMemory(
  memory: Uint8Array,
  groups: Groups,
  getObject: ObjectLookup,
): Set<number> {
  const redundantOffsets = new Set<number>();
  ensure(
    isStrictlyAscending(groups.map(({ index }) => index)),
    "state groups are not strictly ascending",
  );
  for (const { index, hash } of groups) {
    visitSparseObject(GROUP, getObject(hash), index * GROUP_SPAN, (leafHash, leafOffset) => {
      visitSparseObject(LEAF, getObject(encodeHex(leafHash)), leafOffset, (chunk, offset) => {
        ensureAtMost("end of a state chunk", offset + CHUNK_BYTES, memory.length);
        if (areBytesEqual(memory.subarray(offset, offset + CHUNK_BYTES), chunk))
          redundantOffsets.add(offset);
        memory.set(chunk, offset);
      });
    });
  }
  return redundantOffsets;
}
