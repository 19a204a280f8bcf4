/** Marks the entries and results of a page whose messages are refuted. */

import type { Hex } from "../protocol/bytes.js";
import { deriveCascadeId, type HashedEntry } from "../protocol/message.js";
import type { ExecutionResult } from "../protocol/statements.js";
import { hasDisputes } from "../verifier/refutations.js";
import type { Client } from "./client.js";
import type { Marked } from "./log.js";
import { mayBeRefuted, mayHaveDisputes, searchRefuted } from "./verification.js";

const CONCURRENT_SEARCH_COUNT = 8;

interface ProcessSlot {
  process: Hex;
  slot: bigint;
}

/** The slots of each process ascend. A search that fails leaves its items undecided, and the page readable. */
async function markItems<Item extends ProcessSlot>(
  client: Client,
  items: Item[],
  isCandidate: (item: Item) => boolean,
): Promise<Marked<Item>[]> {
  if (!hasDisputes(client.registry)) return items;
  const candidates = new Map<Hex, Item[]>();
  for (const item of items.filter(isCandidate)) {
    if (!candidates.has(item.process)) candidates.set(item.process, []);
    candidates.get(item.process)?.push(item);
  }
  const [marks, groups] = [new Map<Item, true | null>(), candidates.entries()];
  const searchGroups = async () => {
    for (const [process, group] of groups) {
      const range = { from: group[0]?.slot, to: group.at(-1)?.slot };
      const found = await searchRefuted(client, process, range).catch(() => undefined);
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
  entries: HashedEntry[],
): Promise<Marked<HashedEntry>[]> {
  return markItems(client, entries, ({ message }) => mayBeRefuted(client.registry, message));
}

export function markResults<Result extends ExecutionResult>(
  client: Client,
  results: Result[],
): Promise<Marked<Result>[]> {
  // Only a client's message and a timer start a cascade.
  const isCandidate = ({ process, messageId, cascade }: Result) =>
    cascade !== deriveCascadeId(process, messageId) || mayHaveDisputes(client.registry, process);
  return markItems(client, results, isCandidate);
}
