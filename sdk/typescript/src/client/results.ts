/** The attested results of one process, in slot order. */

import { ensure, ensureEqual, StaleAnswerError } from "../errors.js";
import { type OptionSchema, parseOptions } from "../options.js";
import type { Hex } from "../protocol/bytes.js";
import { defineStruct, u64 } from "../protocol/codec.js";
import { hashCodec } from "../protocol/hash.js";
import { entryFlagsCodec, hashLogLink } from "../protocol/message.js";
import type { CheckContext } from "../protocol/signatures.js";
import { hasFailure } from "../protocol/statements.js";
import { type AttestedResult, checkBatches, resultsCodec } from "./cascade.js";
import type { Connection } from "./connection.js";
import { checkCursor, type Cursor, resolveStart, type Start, START_OPTIONS } from "./cursor.js";
import { decodeField } from "./gateway.js";
import {
  checkContinuation,
  checkRange,
  type Marked,
  type PageMarker,
  SUBSCRIBE_OPTIONS,
  type SubscribeOptions,
  subscribePages,
} from "./log.js";
import { getProcessPath } from "./paths.js";
import { defineReadRule } from "./refusals.js";

/** With the slot and message id of a result, the preimage of its log hash. */
const linkCodec = defineStruct({ previous: hashCodec, timestamp: u64, flags: entryFlagsCodec });

/** The filters apply after verification, so a gateway cannot omit a match. */
export interface ResultFilter {
  /** Selects the results that have an event with one of these tags. */
  tags?: string[];
  /** Selects the results in which the message or a timer failed. */
  failed?: boolean;
}

export const RESULT_FILTER_OPTIONS: OptionSchema<ResultFilter> = {
  tags: "an array of strings without lone surrogates",
  failed: "a boolean",
};

export interface ResultRange extends Start, ResultFilter {
  /** The last slot. Default: none. */
  to?: bigint;
}

export const RESULT_RANGE_OPTIONS: OptionSchema<ResultRange> = {
  ...START_OPTIONS,
  to: "a bigint",
  ...RESULT_FILTER_OPTIONS,
};

export interface ResultSubscription extends ResultRange, SubscribeOptions {}

export function isMatch(
  result: AttestedResult,
  { tags = [], failed = false }: ResultFilter,
): boolean {
  const hasTag = tags.length === 0 || result.events.some(({ tag }) => tags.includes(tag));
  return hasTag && (!failed || hasFailure(result));
}

/** Returns the results of a response, which must continue those of `process` before slot `from`. */
function checkPage(
  context: CheckContext,
  json: unknown,
  sinceVersion: bigint,
  process: Hex,
  { from, cursor }: { from: bigint; cursor?: Cursor },
): AttestedResult[] {
  const batches = decodeField(resultsCodec, json, "results_proof");
  if (batches.length === 0) return [];
  const results = [...checkBatches(context, batches, sinceVersion).values()];
  results.sort((first, second) => Number(first.slot - second.slot));
  const [first] = results;
  ensure(first, () => `the page has no attested result for slot ${from} of ${process}`);
  // An honest signer's batch is about one history, so a page that one quorum signed whole is too.
  const signerCount = new Set(batches.map(({ signer }) => signer)).size;
  ensureEqual("batch count of the page", batches.length, signerCount);
  for (const [index, result] of results.entries()) {
    ensureEqual("signers of a result", result.signers.join(), first.signers.join());
    const slot = from + BigInt(index);
    ensure(
      result.process === process && result.slot === slot,
      () => `the page has no attested result for slot ${slot} of ${process}`,
    );
  }
  if (cursor) {
    const link = decodeField(linkCodec, json, "link_proof");
    const logHash = hashLogLink({ entry: { ...link, slot: from }, messageId: first.messageId });
    ensureEqual("log hash of the page's link", logHash, first.logHash);
    checkContinuation(link.previous, cursor);
  }
  return results;
}

/**
 * Reads one unfiltered page, which is empty only if a storage majority confirms the end of the log.
 * The log is known to reach `knownSlot`, so a gateway cannot claim an earlier end.
 */
export async function readResultPage(
  connection: Connection,
  process: Hex,
  { to, ...start }: Omit<ResultRange, keyof ResultFilter>,
  knownSlot: bigint,
): Promise<AttestedResult[]> {
  const { from, cursor } = resolveStart(start);
  checkRange(cursor?.slot ?? from, to);
  if (cursor) await checkCursor(connection, process, cursor);
  if (from > (to ?? from)) return [];
  const request = {
    path: `${getProcessPath(process)}/results`,
    query: { from, to, proof_only: true },
  };
  const rule = defineReadRule(connection, { process, slot: 1n });
  const fetchPage = (knownSlot: bigint) =>
    connection.fetchVerified(
      request,
      rule,
      (context, json, sinceVersion) => {
        const results = checkPage(context, json, sinceVersion, process, { from, cursor });
        if (results.length === 0 && from <= knownSlot)
          throw new StaleAnswerError(`the gateway has no result for the known slot ${from}`);
        return results.filter(({ slot }) => slot <= (to ?? slot));
      },
      { isPage: true },
    );
  const results = await fetchPage(knownSlot);
  if (results.length > 0) return results;
  const lastSlot = await connection.confirmLastSlot(process);
  return lastSlot < from ? [] : fetchPage(lastSlot);
}

export async function* subscribeResults(
  connection: Connection,
  process: Hex,
  subscription: ResultSubscription | undefined,
  markPage: PageMarker<AttestedResult>,
): AsyncGenerator<Marked<AttestedResult>, void> {
  const schema = { ...RESULT_RANGE_OPTIONS, ...SUBSCRIBE_OPTIONS };
  const { to, ...options } = parseOptions(subscription, schema);
  const { from, cursor } = resolveStart(options);
  if (cursor && cursor.slot === to) return checkCursor(connection, process, cursor, options.signal);
  checkRange(from, to);
  const pages = subscribePages(
    connection,
    process,
    options,
    "results",
    (context, json, sinceVersion, position) => {
      const results = checkPage(context, json, sinceVersion, process, position);
      ensure(results.length > 0, () => `the page has no attested result for slot ${position.from}`);
      return results;
    },
  );
  for await (const page of pages) {
    const results = page.filter(({ slot }) => slot <= (to ?? slot));
    yield* await markPage(results.filter((result) => isMatch(result, options)));
    if (results.some(({ slot }) => slot === to)) return;
  }
}
