/** The time of each hop of a cascade. A result has none, but its log hash covers that of its entry. */

import { ensureEqual, UnavailableError } from "../errors.js";
import type { Hex } from "../protocol/bytes.js";
import type { Cascade } from "./cascade.js";
import type { Client } from "./client.js";
import { readEntries } from "./evidence.js";

const CONCURRENT_READ_COUNT = 16;
/** Hops of one process that are at most this many slots apart are read together. */
const MAX_SLOT_GAP = 16n;

/** Returns the certified timestamp of each message of `cascade` that has a result, by its id. */
export async function readTimestamps(client: Client, cascade: Cascade): Promise<Map<Hex, bigint>> {
  const results = cascade.messages
    .flatMap(({ result }) => result ?? [])
    .sort(
      (left, right) => left.process.localeCompare(right.process) || Number(left.slot - right.slot),
    );
  const runs: { process: Hex; from: bigint; to: bigint; results: typeof results }[] = [];
  for (const result of results) {
    const [run, { process, slot }] = [runs.at(-1), result];
    if (run?.process === process && slot - run.to <= MAX_SLOT_GAP) {
      run.to = slot;
      run.results.push(result);
    } else runs.push({ process, from: slot, to: slot, results: [result] });
  }
  const [timestamps, queue] = [new Map<Hex, bigint>(), runs.values()];
  const readRuns = async () => {
    for (const { process, from, to, results } of queue) {
      const entries = await readEntries(client, process, from, to, { skipMarks: true });
      for (const { slot, logHash, messageId } of results) {
        const entry = entries[Number(slot - from)];
        if (!entry) throw new UnavailableError(`the log of ${process} lacks slot ${slot}`);
        ensureEqual(`log hash of slot ${slot}`, logHash, entry.logHash);
        timestamps.set(messageId, entry.timestamp);
      }
    }
  };
  await Promise.all(Array.from({ length: CONCURRENT_READ_COUNT }, readRuns));
  return timestamps;
}
