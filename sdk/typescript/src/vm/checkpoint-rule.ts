/** The early checkpoints of small processes: step 5 of a slot in docs/spec/vm.md. */

import { decodeHex, type Hex } from "../protocol/bytes.js";

const PERIOD_MICROSECONDS = 10_000_000n;
const MIN_SLOTS_PER_PAGE = 512n;

interface SlotTiming {
  slotsSinceCheckpoint: bigint;
  previousTimestamp: bigint;
  timestamp: bigint;
}

/** Calls `getPageCount` only if the result depends on it, because that may need a rollback. */
export async function isEarlyCheckpoint(
  process: Hex,
  { slotsSinceCheckpoint, previousTimestamp, timestamp }: SlotTiming,
  getPageCount: () => Promise<number>,
): Promise<boolean> {
  if (slotsSinceCheckpoint < MIN_SLOTS_PER_PAGE) return false;
  const suffix = Uint8Array.from(decodeHex(process.slice(-8)));
  const offset = BigInt(new DataView(suffix.buffer).getUint32(0, true));
  const getPeriod = (time: bigint): bigint => (time + offset) / PERIOD_MICROSECONDS;
  return (
    getPeriod(timestamp) > getPeriod(previousTimestamp) &&
    slotsSinceCheckpoint >= MIN_SLOTS_PER_PAGE * BigInt(await getPageCount())
  );
}
