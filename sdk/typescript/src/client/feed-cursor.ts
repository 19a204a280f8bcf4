/** The text of a position in a feed of many processes. The command line and the HTTP API use it too. */

import { InvalidInputError } from "../errors.js";
import { BLOCK_END, type FeedFilter, hasPassed, type LanePosition } from "../protocol/feed-page.js";
import type { Registry } from "../protocol/registry.js";

const POSITION_PATTERN =
  /^(?:0-0|([1-9a-f][0-9a-f]{0,15})-([0-9a-f]{1,16})(?:-([0-9a-f]{1,4})-([0-9a-f]{1,8}))?)$/;
const PREFIX_LENGTH = 8;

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

/** Returns the position in each lane. Without a `cursor`, it is the lane's start. */
export function parseFeedCursor(
  cursor: string | undefined,
  scope: string,
  laneCount: number,
): LanePosition[] {
  const parts = (cursor ?? "0-0.".repeat(laneCount) + scope).trim().split(".");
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
  if (positions.length !== laneCount)
    throw new InvalidInputError(`the cursor has ${positions.length} lanes, expected ${laneCount}`);
  return positions;
}
