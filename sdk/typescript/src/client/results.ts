/** The attested results of one process, in slot order. */

import { ensure, UnavailableError } from "../errors.js";
import type { Hex } from "../protocol/bytes.js";
import type { CheckContext } from "../protocol/signatures.js";
import { hasFailure } from "../protocol/statements.js";
import { type AttestedResult, checkResults } from "./cascade.js";
import type { Connection } from "./connection.js";
import { getField } from "./gateway.js";
import { checkRange, type LogRange, type SubscribeOptions, subscribePages } from "./log.js";
import { getProcessPath } from "./paths.js";
import { defineReadRule } from "./refusals.js";

/** An empty list in Base64. */
const EMPTY_PROOF = "AAAAAA==";

export type ResultRange = Omit<LogRange, "provenance">;

/** The filters apply after verification, so a gateway cannot omit a match. */
export interface ResultSubscription extends SubscribeOptions {
  /** The last slot, after which the subscription ends. Default: none. */
  to?: bigint;
  /** Yield only the results that have an event with one of these tags. */
  tags?: string[];
  /** Yield only the results in which the message or a timer failed. */
  failed?: boolean;
}

/** Returns the results of a response, which must be those of `process` from slot `from` on. */
function checkPage(
  context: CheckContext,
  json: unknown,
  sinceVersion: bigint,
  process: Hex,
  from: bigint,
): AttestedResult[] {
  const results = [...checkResults(context, json, sinceVersion).values()];
  ensure(
    results.length > 0 || getField(json, "results_proof") === EMPTY_PROOF,
    () => `the page has no attested result for slot ${from} of ${process}`,
  );
  results.sort((first, second) => Number(first.slot - second.slot));
  for (const [index, result] of results.entries()) {
    const slot = from + BigInt(index);
    ensure(
      result.process === process && result.slot === slot,
      () => `the page has no attested result for slot ${slot} of ${process}`,
    );
  }
  return results;
}

/** Reads one page. The log is known to reach `knownSlot`, so a gateway cannot claim an earlier end. */
export async function readResults(
  connection: Connection,
  process: Hex,
  { from = 1n, to }: ResultRange,
  knownSlot: bigint,
): Promise<AttestedResult[]> {
  checkRange(from, to);
  const request = {
    path: `${getProcessPath(process)}/results`,
    query: { from, to, proof_only: true },
  };
  const rule = defineReadRule(connection, { process, slot: 1n });
  return connection.fetchVerified(request, rule, (context, json, sinceVersion) => {
    const results = checkPage(context, json, sinceVersion, process.toLowerCase(), from);
    if (results.length === 0 && from <= knownSlot)
      throw new UnavailableError(`the gateway has no result for the known slot ${from}`);
    return results.filter(({ slot }) => slot <= (to ?? slot));
  });
}

export async function* subscribeResults(
  connection: Connection,
  process: Hex,
  { from = 1n, to, tags = [], failed = false, signal }: ResultSubscription,
): AsyncGenerator<AttestedResult, void> {
  checkRange(from, to);
  const pages = subscribePages(
    connection,
    process,
    { from, signal },
    "results",
    (context, json, sinceVersion, nextSlot) => {
      const results = checkPage(context, json, sinceVersion, process.toLowerCase(), nextSlot);
      ensure(results.length > 0, () => `the page has no attested result for slot ${nextSlot}`);
      return results;
    },
  );
  for await (const page of pages) {
    for (const result of page) {
      const hasTag = tags.length === 0 || result.events.some(({ tag }) => tags.includes(tag));
      if (hasTag && (!failed || hasFailure(result))) yield result;
      if (result.slot === to) return;
    }
  }
}
