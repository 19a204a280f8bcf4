/** Reads the part of a log that says who sent a message, when, and between which others. */

import type { Hex } from "../protocol/bytes.js";
import type { HashedEntry } from "../protocol/message.js";
import { buildEvidence, type Evidence } from "../verifier/evidence.js";
import type { Client } from "./client.js";

/** Slots on each side of a message that are searched for its rivals. */
const SEARCHED_SLOT_COUNT = 32n;

/** Returns the entries from `from` to `to` or to the end of the log, from as many pages as it takes. */
export async function readEntries(
  client: Client,
  process: Hex,
  from: bigint,
  to: bigint,
): Promise<HashedEntry[]> {
  const entries: HashedEntry[] = [];
  while (from + BigInt(entries.length) <= to) {
    const start = entries.length > 0 ? { after: entries.at(-1) } : { from };
    const page = await client.readLog(process, { ...start, to });
    entries.push(...page.entries);
    if (page.entries.length === 0 || from + BigInt(entries.length) > page.lastSlot) break;
  }
  return entries;
}

/** Returns the verified entry at `slot`, with its signers checked, and the client messages near it. */
export async function readEvidence(client: Client, process: Hex, slot: bigint): Promise<Evidence> {
  const from = slot > SEARCHED_SLOT_COUNT ? slot - SEARCHED_SLOT_COUNT : 1n;
  const [{ schedulers }, entries] = await Promise.all([
    client.readLog(process, { from: slot, to: slot, provenance: true }),
    readEntries(client, process, from, slot + SEARCHED_SLOT_COUNT),
  ]);
  return buildEvidence(entries, Number(slot - from), schedulers[0]);
}
