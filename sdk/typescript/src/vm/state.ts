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
  decode,
  type Decoded,
  defineList,
  defineOption,
  defineStruct,
  encode,
  Reader,
  u16,
  u32,
  u64,
} from "../protocol/codec.js";
import { hashCodec, hashObject, processIdCodec } from "../protocol/hash.js";
import { isStrictlyAscending } from "../protocol/merkle.js";
import { checkSpawnLimits, spawnCodec, timerCodec, VM_VERSION } from "../protocol/message.js";

const CHUNK_BYTES = 1024;
const ZERO_CHUNK = new Uint8Array(CHUNK_BYTES);
const ROOT_PREFIX = Uint8Array.of("R".charCodeAt(0), VM_VERSION);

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
      channels: defineList(defineStruct({ shard: u16, sequence: u64 })),
      groups: groupsCodec,
    }),
  ),
});

export type RootObject = Decoded<typeof rootCodec>;
type Groups = Decoded<typeof groupsCodec>;
/** Returns the object with `hash`, or throws. */
export type ObjectLookup = (hash: Hex) => Uint8Array;

export function hashRootObject(root: RootObject): Hex {
  return hashObject(concatenateBytes([ROOT_PREFIX, encode(rootCodec, root)]));
}

export function decodeRootObject(object: Uint8Array): RootObject {
  ensure(
    areBytesEqual(object.subarray(0, ROOT_PREFIX.length), ROOT_PREFIX),
    "the state root is not a root object of version 1",
  );
  const root = decode(rootCodec, object.subarray(ROOT_PREFIX.length));
  checkRootObject(root);
  return root;
}

/** A compute unit chooses the start state of its statement, so no field is trusted. */
function checkRootObject({ process, shardCount, position, checkpointSlot, spawned }: RootObject) {
  ensureAtMost("checkpoint slot of the state", checkpointSlot, position.slot);
  if (!spawned) return;
  const { spawn, pageCount, timer, channels } = spawned;
  checkSpawnLimits(spawn);
  ensureAtMost("page count of the state", pageCount, spawn.memoryPages);
  if (timer) ensureEqual("target of the state's timer", timer.target, process);
  ensure(
    isStrictlyAscending([...channels.map(({ shard }) => shard), shardCount]),
    `state channels must be strictly ascending and below the shard count ${shardCount}`,
  );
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

/** Returns the groups that hold the chunks in which `memory` differs from `image`. */
export function hashMemory(memory: Uint8Array, image: Uint8Array): Groups {
  const getChangedChunk = (offset: number) => {
    if (offset >= memory.length) return undefined;
    const chunk = memory.subarray(offset, offset + CHUNK_BYTES);
    const original =
      offset < image.length ? image.subarray(offset, offset + CHUNK_BYTES) : ZERO_CHUNK;
    return areBytesEqual(chunk, original) ? undefined : chunk;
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

/** Writes the chunks of `groups` into `memory`. */
export function restoreMemory(memory: Uint8Array, groups: Groups, getObject: ObjectLookup): void {
  ensure(
    isStrictlyAscending(groups.map(({ index }) => index)),
    "state groups are not strictly ascending",
  );
  for (const { index, hash } of groups) {
    visitSparseObject(GROUP, getObject(hash), index * GROUP_SPAN, (leafHash, leafOffset) => {
      visitSparseObject(LEAF, getObject(encodeHex(leafHash)), leafOffset, (chunk, offset) => {
        ensureAtMost("end of a state chunk", offset + CHUNK_BYTES, memory.length);
        memory.set(chunk, offset);
      });
    });
  }
}
