/** Verified log pages and subscriptions. */

import { ensureEqual, InvalidInputError, UnavailableError } from "../errors.js";
import type { Hex } from "../protocol/bytes.js";
import {
  checkLogPage,
  checkProvenance,
  listSchedulers,
  logPageCodec,
} from "../protocol/log-page.js";
import type { HashedEntry } from "../protocol/message.js";
import type { CheckContext } from "../protocol/signatures.js";
import type { Connection } from "./connection.js";
import { isGatewayFailure, raceWithTimeout } from "./gateway-pool.js";
import { decodeField, Gateway } from "./gateway.js";
import { getProcessPath } from "./paths.js";
import { defineReadRule } from "./refusals.js";

/** Gateways send a keep-alive comment every 15 s. */
const STREAM_IDLE_TIMEOUT_MS = 20_000;
const RECONNECT_DELAY_MS = 100;

export interface LogRange {
  /** Default: 1. */
  from?: bigint;
  /** Inclusive. Default: the end of the log. */
  to?: bigint;
  /** Also verify every scheduler, client and committee signature. */
  provenance?: boolean;
}

export interface LogEntries {
  /** A prefix of the requested range. */
  entries: HashedEntry[];
  /** The end of the log according to the gateway. It has no proof. */
  lastSlot: bigint;
  /** With `provenance`, the node that signed each entry's slot. Otherwise it is empty. */
  schedulers: number[];
}

export interface SubscribeOptions {
  /** Default: 1. */
  from?: bigint;
  /** Ends the subscription. */
  signal?: AbortSignal;
}

export function checkRange(from: bigint, to: bigint | undefined): void {
  if (from < 1n || from > (to ?? from)) {
    throw new InvalidInputError(
      `slot range ${from} to ${to ?? "the end"} must be ascending and start at 1 or later`,
    );
  }
}

/** Reads one page. The log is known to reach `knownSlot`, so a gateway cannot claim an earlier end. */
export async function readLog(
  connection: Connection,
  process: Hex,
  { from = 1n, to, provenance }: LogRange,
  knownSlot: bigint,
): Promise<LogEntries> {
  checkRange(from, to);
  const request = {
    path: `${getProcessPath(process)}/log`,
    query: { from, to, provenance, proof_only: true },
  };
  const rule = defineReadRule(connection, { process, slot: 1n });
  return connection.fetchVerified(request, rule, (context, json) => {
    const page = decodeField(logPageCodec, json);
    const entries = checkLogPage(context, page, process, from);
    if (entries.length === 0 && from <= knownSlot && from <= (to ?? from)) {
      throw new UnavailableError(`the gateway has no entry for the known slot ${from}`);
    }
    if (provenance) checkProvenance(context, page, entries);
    const requested = entries.filter(({ slot }) => slot <= (to ?? slot));
    const schedulers = provenance ? listSchedulers(page).slice(0, requested.length) : [];
    return { entries: requested, lastSlot: page.lastSlot, schedulers };
  });
}

/** Checks a page of a stream, and returns one item for each slot from `nextSlot` on. */
type PageCheck<T> = (
  context: CheckContext,
  json: unknown,
  sinceVersion: bigint,
  nextSlot: bigint,
) => T[];

/** Yields the pages that one gateway streams, until it fails or is idle for too long. */
async function* streamPages<T>(
  connection: Connection,
  url: string,
  path: string,
  { from = 1n, signal }: SubscribeOptions,
  check: PageCheck<T>,
): AsyncGenerator<T[]> {
  const controller = new AbortController();
  const closeStream = () => controller.abort();
  signal?.addEventListener("abort", closeStream);
  const gateway = new Gateway(url, controller.signal);
  const events = gateway.streamEvents({ path, query: { from, proof_only: true } });
  let nextSlot = from;
  const readPage = async () => {
    const sinceVersion = await connection.refreshOldRegistry(gateway);
    const { done, value } = await events.next();
    if (done) return undefined;
    if (value === undefined) return [];
    return connection.verifyResponse(gateway, (context) =>
      check(context, value, sinceVersion, nextSlot),
    );
  };
  try {
    while (!signal?.aborted) {
      const page = await raceWithTimeout([readPage()], STREAM_IDLE_TIMEOUT_MS);
      if (!page) return;
      nextSlot += BigInt(page.length);
      yield page;
    }
  } catch (error) {
    if (!isGatewayFailure(error)) throw error;
  } finally {
    signal?.removeEventListener("abort", closeStream);
    closeStream();
  }
}

/** Yields the pages of a process's `resource` in order. It resumes at another gateway on failure. */
export async function* subscribePages<T>(
  connection: Connection,
  process: Hex,
  { from = 1n, signal }: SubscribeOptions,
  resource: "log" | "results",
  check: PageCheck<T>,
): AsyncGenerator<T[], void> {
  const path = getProcessPath(process);
  const rule = defineReadRule(connection, { process, slot: 1n });
  while (!signal?.aborted) {
    const url = await connection.runOperation(rule, async (gateway) => {
      await gateway.fetchJson({ path });
      return gateway.url;
    });
    for await (const page of streamPages(
      connection,
      url,
      `${path}/${resource}/events`,
      { from, signal },
      check,
    )) {
      from += BigInt(page.length);
      yield page;
    }
    connection.pool.demoteGateway(url);
    await raceWithTimeout([], RECONNECT_DELAY_MS);
  }
}

export async function* subscribeLog(
  connection: Connection,
  process: Hex,
  options: SubscribeOptions,
): AsyncGenerator<HashedEntry, void> {
  const pages = subscribePages(connection, process, options, "log", (context, json, _, nextSlot) =>
    checkLogPage(context, decodeField(logPageCodec, json), process, nextSlot),
  );
  let previous: HashedEntry | undefined;
  for await (const page of pages) {
    for (const entry of page) {
      if (previous) ensureEqual("previous log hash", entry.previous, previous.logHash);
      previous = entry;
      yield entry;
    }
  }
}
