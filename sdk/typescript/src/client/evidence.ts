/** Reads the part of a log that says who sent a message, when, and between which others. */

import { ensure, ensureAtMost, InvalidInputError, UnavailableError } from "../errors.js";
import { checkType } from "../options.js";
import { getModule } from "../protocol/body.js";
import type { Hex } from "../protocol/bytes.js";
import type { HashedEntry } from "../protocol/message.js";
import { MAX_MESSAGE_COUNT } from "../verifier/cascade-bundle.js";
import { buildEvidence, type Evidence, summarizeSlot } from "../verifier/evidence.js";
import type { AttestedResult } from "./cascade.js";
import type { Client } from "./client.js";
import { raceWithTimeout } from "./gateway-pool.js";
import type { LogEntries, LogRange, Marked, MarkOptions } from "./log.js";

/** Slots on each side of a message that are searched for its rivals. */
export const SEARCHED_SLOT_COUNT = 32n;
/** A position needs no compute unit, so results that take longer are reported as unknown. */
const RESULT_TIMEOUT_MS = 3000;

/** Returns a page that is empty only if a storage majority confirms the end of the log. */
export async function readConfirmedPage(
  client: Client,
  process: Hex,
  range: LogRange,
): Promise<LogEntries> {
  const page = await client.readLog(process, range);
  return page.entries.length > 0 ? page : client.readLog(process, { ...range, confirmEnd: true });
}

/** Returns the entries from `from` to `to` or to the end of the log, from as many pages as it takes. */
export async function readEntries(
  client: Client,
  process: Hex,
  from: bigint,
  to: bigint,
  options?: MarkOptions,
): Promise<Marked<HashedEntry>[]> {
  checkType("from", from, "a bigint");
  checkType("to", to, "a bigint");
  const entries: HashedEntry[] = [];
  while (from + BigInt(entries.length) <= to) {
    const start = entries.length > 0 ? { after: entries.at(-1) } : { from };
    const page = await readConfirmedPage(client, process, { ...options, ...start, to });
    entries.push(...page.entries);
    if (page.entries.length === 0) break;
  }
  return entries;
}

/** Yields the pages from `from` to `to`, which the log has reached. */
export async function* readLogPages(
  client: Client,
  process: Hex,
  from: bigint,
  to: bigint,
): AsyncGenerator<HashedEntry[], void> {
  while (from <= to) {
    const { entries } = await readConfirmedPage(client, process, { from, to, skipMarks: true });
    if (entries.length === 0)
      throw new UnavailableError(`the gateway lacks slot ${from} of ${process}`);
    from += BigInt(entries.length);
    yield entries;
  }
}

/** Returns the entry in the source slot of a delivery, which claims to have sent it. */
async function readSourceEntry(client: Client, source: Hex, slot: bigint): Promise<HashedEntry> {
  try {
    const [entry] = await readEntries(client, source, slot, slot, { skipMarks: true });
    if (entry) return entry;
    // It refuses a slot only if a storage majority proves its absence.
    await client.readState(source, { slot });
  } catch (error) {
    // A recovery may have lost the slot of an honest sender.
    if (!(error instanceof InvalidInputError)) throw error;
    ensure(
      client.registry.recoveryEpoch > 0n,
      `slot ${slot} of ${source} did not send its message: ${error.message}`,
    );
  }
  throw new UnavailableError(`the gateway lacks slot ${slot} of ${source}`);
}

/** Returns the entries that claim to have caused `entry`, from its sender back to a client message or timer. */
export async function listAncestors(client: Client, entry: HashedEntry): Promise<HashedEntry[]> {
  const ancestors = new Map<Hex, HashedEntry>();
  while (entry.message.kind === "delivery") {
    ensureAtMost("cascade depth", ancestors.size + 1, MAX_MESSAGE_COUNT);
    entry = await readSourceEntry(client, entry.message.source, entry.message.sourceSlot);
    ensure(
      !ancestors.has(entry.messageId),
      `message ${entry.messageId} claims to have caused itself`,
    );
    ancestors.set(entry.messageId, entry);
  }
  return [...ancestors.values()];
}

/** Follows the senders of `entry` back to the client message or timer that started its cascade. */
export async function findFirstEntry(client: Client, entry: HashedEntry): Promise<HashedEntry> {
  return (await listAncestors(client, entry)).at(-1) ?? entry;
}

/** Returns the attested results of as long a prefix of `entries` as arrives in time. */
async function readTimelyResults(
  client: Client,
  entries: HashedEntry[],
): Promise<AttestedResult[]> {
  const results: AttestedResult[] = [];
  const readPages = async () => {
    for (let next = entries[0]; next; next = entries[results.length]) {
      const range = { from: next.slot, to: entries.at(-1)?.slot, skipMarks: true };
      const page = await client.readResults(next.process, range);
      if (page[0]?.logHash !== next.logHash) return;
      results.push(...page);
    }
  };
  await raceWithTimeout([readPages().catch(() => undefined)], RESULT_TIMEOUT_MS);
  return results;
}

/**
 * Returns the verified entry at `slot`, with its signers checked, and the client messages near it
 * with their attested outcomes. `module` is that of `slot`, if the caller knows it.
 */
export async function readEvidence(
  client: Client,
  process: Hex,
  slot: bigint,
  module: Hex | null = null,
): Promise<Evidence> {
  checkType("slot", slot, "a bigint");
  const from = slot > SEARCHED_SLOT_COUNT ? slot - SEARCHED_SLOT_COUNT : 1n;
  const [{ schedulers }, entries] = await Promise.all([
    client.readLog(process, { from: slot, to: slot, provenance: true, skipMarks: true }),
    readEntries(client, process, from, slot + SEARCHED_SLOT_COUNT, { skipMarks: true }),
  ]);
  if (schedulers.length === 0 || from + BigInt(entries.length) <= slot)
    throw new UnavailableError(`the gateway lacks slot ${slot} of ${process}`);
  const results = await readTimelyResults(client, entries);
  const codeSlots = entries.flatMap(({ message, slot }) =>
    message.kind !== "timer" && getModule(message.body) ? slot : [],
  );
  const hasSameModule = (other: bigint) =>
    codeSlots.every((codeSlot) => codeSlot > other === codeSlot > slot);
  const summaries = entries.map(({ slot }, index) =>
    summarizeSlot(slot, results[index]?.outcome, hasSameModule(slot) ? module : null),
  );
  return buildEvidence(entries, summaries, Number(slot - from), schedulers[0]);
}
