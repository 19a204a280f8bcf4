/** Who sent a message, when, and between which other messages. */

import { ensure } from "../errors.js";
import { isFailure, PUBLIC_KEY_DIGITS } from "../protocol/body.js";
import type { Hex } from "../protocol/bytes.js";
import { getCascadeId, getSpawn, type HashedEntry } from "../protocol/message.js";
import type { Outcome } from "../protocol/statements.js";

/** Rivals on each side of a message. */
const MAX_RIVAL_COUNT = 3;
/** Signed messages on each side of a message that are examined. */
const MAX_NEIGHBOR_COUNT = 32;
/** Every slot of a replay keeps this much of its output. */
const MAX_ANSWER_BYTES = 100;

/** The start of a slot's output, and the length of the whole. */
export interface OutputExcerpt {
  slot: bigint;
  bytes: Uint8Array;
  size: number;
}

/** A client message near the one that the evidence is about. */
export interface Neighbor extends HashedEntry {
  /** Null unless it is known. */
  module: Hex | null;
  /** Null without a result. That of the last examined copy if the message was deferred, like `module`. */
  status: Outcome["status"] | null;
  /** The first examined output of this process in the message's cascade. */
  answer: OutputExcerpt | null;
}

/** What a verified log says about one of its entries. */
export interface Evidence {
  entry: HashedEntry;
  /** The node that signed the entry's slot and timestamp. */
  scheduler: number;
  /** The other client messages in `searchedSlots`, in slot order. */
  neighbors: Neighbor[];
  /** The nearest of `neighbors` before and after the entry that are not known to have failed. */
  rivals: Neighbor[];
  /** The first and last slot in which rivals were sought. */
  searchedSlots: [bigint, bigint];
  /** The evidence says nothing about the slots after this one. */
  lastSlot: bigint;
}

/** What evidence needs of one slot's result. */
export interface SlotSummary {
  module: Hex | null;
  status: Outcome["status"] | null;
  output: OutputExcerpt | null;
}

export function summarizeSlot(
  slot: bigint,
  outcome: Outcome | undefined,
  module: Hex | null,
): SlotSummary {
  const size = outcome?.output.length ?? 0;
  const output =
    outcome && size > 0 ? { slot, bytes: outcome.output.slice(0, MAX_ANSWER_BYTES), size } : null;
  return { module, status: outcome?.status ?? null, output };
}

export function hasFailed({ status }: Pick<Neighbor, "status">): boolean {
  return status !== null && isFailure(status);
}

/**
 * Returns the nearest neighbors on each side that `isCounted` accepts. A module may also reject a
 * message through its output, which only its callers know.
 */
export function selectRivals(
  { entry, neighbors }: Pick<Evidence, "entry" | "neighbors">,
  isCounted: (neighbor: Neighbor) => boolean,
): Neighbor[] {
  const counted = neighbors.filter(isCounted);
  return [
    ...counted.filter(({ slot }) => slot < entry.slot).slice(-MAX_RIVAL_COUNT),
    ...counted.filter(({ slot }) => slot > entry.slot).slice(0, MAX_RIVAL_COUNT),
  ];
}

/** `entries` are consecutive, with one summary each. `scheduler` is that of the one at `index`. */
export function buildEvidence(
  entries: HashedEntry[],
  summaries: SlotSummary[],
  index: number,
  scheduler: number | undefined,
): Evidence {
  const isNeighbor = ({ message }: HashedEntry, other: number) =>
    message.kind === "client" && !getSpawn(message) && other !== index;
  const signedIndexes = entries.flatMap((entry, other) => (isNeighbor(entry, other) ? other : []));
  const earlierCount = signedIndexes.filter((other) => other < index).length;
  const firstIndex = (signedIndexes[earlierCount - MAX_NEIGHBOR_COUNT - 1] ?? -1) + 1;
  const lastIndex = (signedIndexes[earlierCount + MAX_NEIGHBOR_COUNT] ?? entries.length) - 1;
  const [entry, first, last] = [entries[index], entries[firstIndex], entries[lastIndex]];
  ensure(
    entry && first && last && scheduler !== undefined,
    "the log lacks the entry or its signer",
  );
  const neighbors = new Map<Hex, Neighbor>();
  for (const [other, otherEntry] of entries.entries()) {
    const summary = summaries[other];
    if (!summary || other < firstIndex) continue;
    const { message } = otherEntry;
    const { module, status, output } = summary;
    if (message.kind === "delivery") {
      const neighbor = neighbors.get(message.cascade);
      // The only message of a key in a cascade is its first.
      const isCopy = message.body.deferral?.sender.length === PUBLIC_KEY_DIGITS;
      if (neighbor && isCopy) Object.assign(neighbor, { module, status });
      if (neighbor && (isCopy || status === "success")) neighbor.answer ??= output;
    } else if (other <= lastIndex && isNeighbor(otherEntry, other)) {
      neighbors.set(getCascadeId(otherEntry), { ...otherEntry, module, status, answer: output });
    }
  }
  const subject = { entry, neighbors: [...neighbors.values()] };
  return {
    ...subject,
    scheduler,
    rivals: selectRivals(subject, (neighbor) => !hasFailed(neighbor)),
    searchedSlots: [first.slot, last.slot],
    lastSlot: entry.slot + BigInt(entries.length - 1 - index),
  };
}
