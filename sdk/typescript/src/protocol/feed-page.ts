/** The pages from which a client assembles the results of many processes. */

import {
  bool,
  bytes,
  type Decoded,
  defineList,
  defineOption,
  defineStruct,
  defineUnion,
  text,
  u16,
  u32,
  u64,
} from "./codec.js";
import { defineHash, hashCodec, HashTag, publicKeyCodec } from "./hash.js";
import { defineSigned, executionResultCodec } from "./statements.js";

const positionCodec = defineStruct({ height: u64, time: u64, shard: u16, entryCount: u32 });
/** The point after the first `entryCount` entries of `shard` in the block at `height`. */
export type LanePosition = Decoded<typeof positionCodec>;

/** The shard and entry count of the point after a whole block. */
export const BLOCK_END = { shard: 0xffff, entryCount: 0xffff_ffff } as const;

export const feedFilterCodec = defineStruct({
  owner: defineOption(publicKeyCodec),
  module: defineOption(hashCodec),
  tags: defineList(text),
  isFailureOnly: bool,
});
export type FeedFilter = Decoded<typeof feedFilterCodec>;

const statementCodec = defineStruct({
  query: defineStruct({
    shard: u16,
    after: positionCodec,
    lastHeight: u64,
    filter: feedFilterCodec,
    maxBytes: u32,
    nonce: u64,
  }),
  outcome: defineUnion({
    historyChanged: defineStruct({}),
    rows: defineStruct({ end: positionCodec, lastTime: u64, hash: hashCodec }),
  }),
  certifiedHeight: u64,
});
export const hashPageStatement = defineHash(HashTag.feedPage, statementCodec);

export const feedPagesCodec = defineList(
  defineStruct({ statements: defineList(defineSigned(statementCodec)), rows: bytes }),
);
export type FeedPage = Decoded<typeof feedPagesCodec>[number];

export const feedRowsCodec = defineList(
  defineStruct({
    position: positionCodec,
    module: hashCodec,
    previousModule: defineOption(hashCodec),
    isMessage: bool,
    result: executionResultCodec,
  }),
);
export type FeedRow = Decoded<typeof feedRowsCodec>[number];

export function comparePositions(first: LanePosition, second: LanePosition): number {
  if (first.height !== second.height) return first.height < second.height ? -1 : 1;
  if (first.time !== second.time) return first.time < second.time ? -1 : 1;
  return first.shard - second.shard || first.entryCount - second.entryCount;
}

/** Whether the whole block at `height` precedes `position`. */
export function hasPassed(position: LanePosition, height: bigint): boolean {
  const isAtBlockEnd =
    position.shard === BLOCK_END.shard && position.entryCount === BLOCK_END.entryCount;
  return position.height > height || (position.height === height && isAtBlockEnd);
}
