/** Who sent a message, when, and between which other messages. */

import { ensure } from "../errors.js";
import { getSpawn, type HashedEntry } from "../protocol/message.js";

/** Rivals on each side of a message. */
const MAX_RIVAL_COUNT = 3;

/** What a verified log says about one of its entries. */
export interface Evidence {
  entry: HashedEntry;
  /** The node that signed the entry's slot and timestamp. */
  scheduler: number;
  /** The nearest client messages before and after the entry, in slot order. */
  rivals: HashedEntry[];
  /** The first and last slot in which rivals were sought. */
  searchedSlots: [bigint, bigint];
}

function isRival({ message }: HashedEntry): boolean {
  return message.kind === "client" && !getSpawn(message);
}

/** `entries` are consecutive, and `scheduler` is that of the one at `index`. */
export function buildEvidence(
  entries: HashedEntry[],
  index: number,
  scheduler: number | undefined,
): Evidence {
  const [entry, first, last] = [entries[index], entries[0], entries.at(-1)];
  ensure(
    entry && first && last && scheduler !== undefined,
    "the log lacks the entry or its signer",
  );
  const rivals = [
    ...entries.slice(0, index).filter(isRival).slice(-MAX_RIVAL_COUNT),
    ...entries
      .slice(index + 1)
      .filter(isRival)
      .slice(0, MAX_RIVAL_COUNT),
  ];
  return { entry, scheduler, rivals, searchedSlots: [first.slot, last.slot] };
}
