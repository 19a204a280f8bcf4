/** The table that maps shards to lanes. Lanes are only appended, each time with shards of their own. */

import { ensure, ensureAtMost } from "../errors.js";
import { type Decoded, defineStruct, u8, u16 } from "./codec.js";
import { checkLanes, type NetworkParameters } from "./genesis.js";

export const laneAdditionCodec = defineStruct({
  laneCount: u16,
  shardsPerLane: u16,
  committeeSize: u8,
  committeeThreshold: u8,
});

/** The lanes of the genesis, or those of one later addition. Their shards alternate among them. */
export interface LaneRange {
  /** The first registry version that has these lanes. */
  version: bigint;
  /** The first version at which new processes are placed in them. */
  openedVersion: bigint | null;
  firstLane: number;
  laneCount: number;
  firstShard: number;
  shardCount: number;
  committeeSize: number;
  committeeThreshold: number;
}

export function createGenesisRange(parameters: NetworkParameters): LaneRange {
  const { laneCount, shardCount, committeeSize, committeeThreshold } = parameters;
  const start = { version: 0n, openedVersion: 0n, firstLane: 0, firstShard: 0 };
  return { ...start, laneCount, shardCount, committeeSize, committeeThreshold };
}

/** Validates `addition` to a network with the `current` parameters, and returns its closed range. */
export function createAddedRange(
  current: NetworkParameters,
  addition: Decoded<typeof laneAdditionCodec>,
  version: bigint,
): LaneRange {
  const { laneCount, shardsPerLane, committeeSize, committeeThreshold } = addition;
  const shardCount = laneCount * shardsPerLane;
  const lanes = { laneCount, shardCount, committeeSize, committeeThreshold };
  checkLanes(lanes);
  ensureAtMost("lane count", current.laneCount + laneCount, 1_024);
  ensureAtMost("shard count", current.shardCount + shardCount, 65_535);
  ensure(
    committeeSize >= current.committeeSize && committeeThreshold >= current.committeeThreshold,
    `a committee of ${committeeThreshold} of ${committeeSize} is below that of the genesis`,
  );
  const [firstLane, firstShard] = [current.laneCount, current.shardCount];
  return { ...lanes, version, openedVersion: null, firstLane, firstShard };
}

export function getShardRange(ranges: readonly LaneRange[], shard: number): LaneRange {
  const range = ranges.find(({ firstShard, shardCount }) => shard < firstShard + shardCount);
  ensure(range, () => `shard ${shard} does not exist`);
  return range;
}

export function getLane(ranges: readonly LaneRange[], shard: number): number {
  const { firstLane, firstShard, laneCount } = getShardRange(ranges, shard);
  return firstLane + ((shard - firstShard) % laneCount);
}

/** Returns the shards of `lane` in ascending order; none for any but a known data lane. */
export function listShards(ranges: readonly LaneRange[], lane: number): number[] {
  const range = ranges.find(({ firstLane, laneCount }) => lane < firstLane + laneCount);
  if (!range) return [];
  const { firstLane, firstShard, laneCount, shardCount } = range;
  const first = firstShard + lane - firstLane;
  return Array.from({ length: shardCount / laneCount }, (_, index) => first + index * laneCount);
}
