/** The text of a position in a feed of many processes. The command line and the HTTP API use it too. */

import { InvalidInputError } from "../errors.js";
import { BLOCK_END, type FeedFilter, hasPassed, type LanePosition } from "../protocol/feed-page.js";
import type { Registry } from "../protocol/registry.js";

const POSITION_PATTERN =
  /^(?:0-0|([1-9a-f][0-9a-f]{0,15})-([0-9a-f]{1,16})(?:-([0-9a-f]{1,4})-([0-9a-f]{1,8}))?)$/;
const PREFIX_LENGTH = 8;
export const LANE_START: LanePosition = { height: 0n, time: 0n, ...BLOCK_END };

/** Returns the last part of a cursor: the start of the network id, the owner and the module. */
export function formatScope({ networkId }: Registry, { owner, module }: FeedFilter): string {
  const getPrefix = (id: string | null) => (id ?? "").padEnd(PREFIX_LENGTH, "0");
  return [networkId, owner, module].map((id) => getPrefix(id).slice(0, PREFIX_LENGTH)).join("");
}

export function formatPosition(position: LanePosition): string {
  const { height, time, shard, entryCount } = position;
  const numbers = hasPassed(position, height) ? [height, time] : [height, time, shard, entryCount];
  return numbers.map((number) => number.toString(16)).join("-");
}

function parsePosition(text: string): LanePosition | undefined {
  const match = POSITION_PATTERN.exec(text);
  if (!match) return undefined;
  const [, height = "0", time = "0", shard, entryCount = ""] = match;
  const end = shard
    ? { shard: parseInt(shard, 16), entryCount: parseInt(entryCount, 16) }
    : BLOCK_END;
  return { height: BigInt(`0x${height}`), time: BigInt(`0x${time}`), ...end };
}

/** Returns the position in each lane that the network had when it issued `cursor`. */
export function parseFeedCursor(cursor: string, scope: string): LanePosition[] {
  const parts = cursor.trim().split(".");
  const actualScope = parts.pop() ?? "";
  const positions = parts.flatMap((part) => parsePosition(part) ?? []);
  if (!/^[0-9a-f]{24}$/.test(actualScope) || positions.length < Math.max(1, parts.length)) {
    const cause = /^\d+-[0-9a-f]{64}$/.test(actualScope)
      ? "of one process"
      : "malformed or truncated";
    throw new InvalidInputError(
      `the cursor is ${cause}, expected that of an owner's or module's feed`,
    );
  }
  for (const [index, name] of ["network", "owner", "module"].entries()) {
    const [actual, expected] = [actualScope, scope].map((text) =>
      text.slice(index * PREFIX_LENGTH, (index + 1) * PREFIX_LENGTH),
    );
    if (actual !== expected) {
      throw new InvalidInputError(
        `the cursor is of a feed with another ${name}: its id starts with ${actual}, expected ${expected}`,
      );
    }
  }
  return positions;
}

/** Refuses a cursor with a `count` of lanes that the network of `registry` has never had. */
export function checkLaneCount({ laneRanges, parameters }: Registry, count: number): void {
  if (!laneRanges.some(({ firstLane, laneCount }) => firstLane + laneCount === count))
    throw new InvalidInputError(`the cursor has ${count} lanes, expected ${parameters.laneCount}`);
}
