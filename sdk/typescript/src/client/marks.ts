/** Marks the entries and results of a page whose messages are refuted. */

import type { Hex } from "../protocol/bytes.js";
import { deriveCascadeId, type HashedEntry } from "../protocol/message.js";
import type { ExecutionResult } from "../protocol/statements.js";
import { hasDisputes } from "../verifier/refutations.js";
import type { Client } from "./client.js";
import type { Connection } from "./connection.js";
import { raceWithTimeout } from "./gateway-pool.js";
import type { Marked } from "./log.js";
import { mayBeRefuted, mayHaveDisputes, searchRefuted } from "./verification.js";

const CONCURRENT_SEARCH_COUNT = 8;
/** The searches of one page take this part of the timeout, since a stranger decides how slow a source is. */
const SEARCH_TIMEOUT_DIVISOR = 6;

interface ProcessSlot {
  process: Hex;
  slot: bigint;
}

/** The slots of each process ascend. A search that fails leaves its items undecided, and the page readable. */
async function markItems<Item extends ProcessSlot>(
  client: Client,
  connection: Connection,
  items: Item[],
  isFromProcess: (item: Item) => boolean,
  isCandidate: (item: Item) => boolean,
): Promise<Marked<Item>[]> {
  const timeoutMs = connection.pool.timeoutMs / SEARCH_TIMEOUT_DIVISOR;
  // One gateway could withhold a conviction.
  if (items.some(isFromProcess) && !(await connection.confirmRecentRegistry(timeoutMs)))
    return items.map((item) => (isFromProcess(item) ? { ...item, isRefuted: null } : item));
  if (!hasDisputes(client.registry)) return items;
  const deadline = performance.now() + timeoutMs;
  const candidates = new Map<Hex, Item[]>();
  for (const item of items.filter(isCandidate)) {
    if (!candidates.has(item.process)) candidates.set(item.process, []);
    candidates.get(item.process)?.push(item);
  }
  const [marks, groups] = [new Map<Item, true | null>(), candidates.entries()];
  const searchGroups = async () => {
    for (const [process, group] of groups) {
      const range = { from: group[0]?.slot, to: group.at(-1)?.slot, deadline };
      const remainingMs = deadline - performance.now();
      const search = remainingMs > 0 ? searchRefuted(client, process, range) : undefined;
      const found = search && (await raceWithTimeout([search.catch(() => undefined)], remainingMs));
      const [refuted, disputed] = [new Set(found?.refutedSlots), new Set(found?.disputedSlots)];
      for (const item of group) {
        if (refuted.has(item.slot)) marks.set(item, true);
        else if (!found || disputed.has(item.slot)) marks.set(item, null);
      }
    }
  };
  await Promise.all(Array.from({ length: CONCURRENT_SEARCH_COUNT }, searchGroups));
  return items.map((item) => (marks.has(item) ? { ...item, isRefuted: marks.get(item) } : item));
}

export function markEntries(
  client: Client,
  connection: Connection,
  entries: HashedEntry[],
): Promise<Marked<HashedEntry>[]> {
  return markItems(
    client,
    connection,
    entries,
    ({ message }) => message.kind !== "client",
    ({ message }) => mayBeRefuted(client.registry, message),
  );
}

export async function markEntry(
  client: Client,
  connection: Connection,
  entry: HashedEntry,
): Promise<Marked<HashedEntry>> {
  return (await markEntries(client, connection, [entry]))[0] ?? entry;
}

export function markResults<Result extends ExecutionResult>(
  client: Client,
  connection: Connection,
  results: Result[],
): Promise<Marked<Result>[]> {
  // Only a client's message and a timer start a cascade.
  const isFromProcess = ({ process, messageId, cascade, timers }: Result) =>
    cascade !== deriveCascadeId(process, messageId) || timers.length > 0;
  const isCandidate = (result: Result) =>
    isFromProcess(result) || mayHaveDisputes(client.registry, result.process);
  return markItems(client, connection, results, isFromProcess, isCandidate);
}
