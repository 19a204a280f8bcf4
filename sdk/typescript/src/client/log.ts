/** Verified log pages and subscriptions. */

import {
  ensureEqual,
  InvalidInputError,
  StaleAnswerError,
  UnavailableError,
  VerificationError,
} from "../errors.js";
import { type OptionSchema, parseOptions } from "../options.js";
import type { Hex } from "../protocol/bytes.js";
import {
  checkLogPage,
  checkProvenance,
  listAttesters,
  listSchedulers,
  logPageCodec,
} from "../protocol/log-page.js";
import type { HashedEntry } from "../protocol/message.js";
import type { CheckContext } from "../protocol/signatures.js";
import type { Connection } from "./connection.js";
import {
  checkCursor,
  type Cursor,
  fetchCursor,
  formatCursor,
  resolveStart,
  type Start,
  START_OPTIONS,
} from "./cursor.js";
import { isGatewayFailure, raceWithTimeout } from "./gateway-pool.js";
import { decodeField, Gateway } from "./gateway.js";
import { getProcessPath } from "./paths.js";
import { defineReadRule } from "./refusals.js";

/** Gateways send a keep-alive comment every 15 s. */
const STREAM_IDLE_TIMEOUT_MS = 20_000;
/** Comments prove nothing, so after this many in a row another gateway is asked. */
const MAX_KEEP_ALIVE_COUNT = 4;
/** Bounds a page whose bytes keep arriving. It doubles whenever it ends one, so any link suffices. */
const INITIAL_PAGE_TIMEOUT_MS = 60_000;
const RECONNECT_DELAY_MS = 100;

/** An entry or a result, under the convictions that were known when it was read. */
export type Marked<Item> = Item & {
  /** Present if convicted compute units have forged the message, and null if that is undecided. */
  isRefuted?: true | null;
};

/** Adds the marks to a page. */
export type PageMarker<Item> = (page: Item[]) => Promise<Marked<Item>[]>;

export interface MarkOptions {
  /** Leaves out `isRefuted`, for a caller that searches for refuted messages itself. */
  skipMarks?: boolean;
}

export interface LogRange extends Start, MarkOptions {
  /** Inclusive. Default: the end of the log. */
  to?: bigint;
  /** Also verify every scheduler, client and committee signature. */
  provenance?: boolean;
  /** Has a storage majority confirm `lastSlot`, so that the page is empty only beyond the log's end. */
  confirmEnd?: boolean;
}

const LOG_RANGE_OPTIONS: OptionSchema<LogRange> = {
  ...START_OPTIONS,
  to: "a bigint",
  provenance: "a boolean",
  confirmEnd: "a boolean",
  skipMarks: "a boolean",
};

export interface LogEntries {
  /** A prefix of the requested range. */
  entries: Marked<HashedEntry>[];
  /** The end of the log according to the gateway, which has no proof, or a later slot that the client has verified. */
  lastSlot: bigint;
  /** With `provenance`, the node that signed each entry's slot. Otherwise it is empty. */
  schedulers: number[];
  /** Likewise, the compute units that attested each entry. */
  attesters: number[][];
}

export interface SubscribeOptions extends Start {
  /** Ends the subscription. */
  signal?: AbortSignal;
}

export const SUBSCRIBE_OPTIONS: OptionSchema<SubscribeOptions> = {
  ...START_OPTIONS,
  signal: "an AbortSignal",
};

export function checkRange(from: bigint, to: bigint | undefined): void {
  if (from < 1n || from > (to ?? from)) {
    throw new InvalidInputError(
      `slot range ${from} to ${to ?? "the end"} must be ascending and start at 1 or later`,
    );
  }
}

/** Checks that a page whose first entry follows the log hash `previous` continues `cursor`. */
export function checkContinuation(previous: Hex | undefined, cursor: Cursor | undefined): void {
  if (previous && cursor) ensureEqual("previous log hash", previous, cursor.logHash);
}

/** Reads one page. The log is known to reach `knownSlot`, so a gateway cannot claim an earlier end. */
export async function readLog(
  connection: Connection,
  process: Hex,
  range: LogRange | undefined,
  knownSlot: bigint,
): Promise<LogEntries> {
  const { to, provenance, confirmEnd, ...start } = parseOptions(range, LOG_RANGE_OPTIONS);
  const { from, cursor } = resolveStart(start);
  checkRange(cursor?.slot ?? from, to);
  if (cursor) await checkCursor(connection, process, cursor);
  const path = `${getProcessPath(process)}/log`;
  const confirmedSlot = confirmEnd ? await connection.confirmLastSlot(process) : 0n;
  if (confirmedSlot > knownSlot) knownSlot = confirmedSlot;
  const request = {
    path,
    query: {
      ...(cursor && cursor.slot === to ? { after: formatCursor(cursor) } : { from }),
      to,
      provenance,
      proof_only: true,
    },
  };
  const rule = defineReadRule(connection, { process, slot: 1n });
  return connection.fetchVerified(
    request,
    rule,
    (context, json) => {
      const page = decodeField(logPageCodec, json);
      const entries = checkLogPage(context, page, process, from);
      checkContinuation(entries[0]?.previous, cursor);
      if (entries.length === 0 && from <= knownSlot && from <= (to ?? from)) {
        throw new StaleAnswerError(`the gateway has no entry for the known slot ${from}`);
      }
      if (provenance) checkProvenance(context, page, entries);
      const requested = entries.filter(({ slot }) => slot <= (to ?? slot));
      const schedulers = provenance ? listSchedulers(page).slice(0, requested.length) : [];
      const attesters = provenance ? listAttesters(page).slice(0, requested.length) : [];
      const lastSlot = [knownSlot, entries.at(-1)?.slot ?? 0n].reduce(
        (highest, slot) => (slot > highest ? slot : highest),
        confirmEnd ? 0n : page.lastSlot,
      );
      return { entries: requested, lastSlot, schedulers, attesters };
    },
    { isPage: true },
  );
}

/** The next slot of a subscription, and the history before it once that is known. */
type Position = ReturnType<typeof resolveStart>;

/** Checks that a page of a stream continues `position`, and returns one item for each slot. */
type PageCheck<T> = (
  context: CheckContext,
  json: unknown,
  sinceVersion: bigint,
  position: Position,
) => T[];

/**
 * Yields the pages that one gateway streams and advances `position`, until it fails or is idle.
 * Returns the error if the stream was refused, or began with an invalid page.
 */
async function* streamPages<T extends Cursor>(
  connection: Connection,
  url: string,
  path: string,
  position: Position,
  limits: { pageTimeoutMs: number },
  signal: AbortSignal | undefined,
  check: PageCheck<T>,
): AsyncGenerator<T[], Error | undefined> {
  let hasValidPage = false;
  const controller = new AbortController();
  const closeStream = () => controller.abort();
  signal?.addEventListener("abort", closeStream);
  const gateway = new Gateway(url, controller.signal);
  const start = position.cursor
    ? { after: formatCursor(position.cursor) }
    : { from: position.from };
  const events = gateway.streamEvents({ path, query: { ...start, proof_only: true } });
  const readPage = async () => {
    const sinceVersion = await connection.refreshOldRegistry(gateway);
    const { done, value } = await events.next();
    if (done) return undefined;
    if (value === undefined) return [];
    return connection.verifyResponse(gateway, (context) =>
      check(context, value, sinceVersion, position),
    );
  };
  const waitForPage = async () => {
    const [reading, startTime] = [readPage().then((page) => ({ page })), performance.now()];
    for (;;) {
      const byteCount = gateway.receivedByteCount;
      const outcome = await raceWithTimeout([reading], STREAM_IDLE_TIMEOUT_MS);
      if (outcome || gateway.receivedByteCount === byteCount) return outcome?.page;
      if (performance.now() - startTime >= limits.pageTimeoutMs) {
        limits.pageTimeoutMs *= 2;
        return undefined;
      }
    }
  };
  try {
    let emptyPageCount = 0;
    while (!signal?.aborted && emptyPageCount < MAX_KEEP_ALIVE_COUNT) {
      const page = await waitForPage();
      if (!page) break;
      hasValidPage = true;
      if (page.length > 0) Object.assign(position, resolveStart({ after: page.at(-1) }));
      emptyPageCount = page.length > 0 ? 0 : emptyPageCount + 1;
      yield page;
    }
  } catch (error) {
    if (!isGatewayFailure(error)) throw error;
    const isInvalid = error instanceof VerificationError && !hasValidPage;
    if (isInvalid || !gateway.hasOpenedStream) return error;
  } finally {
    signal?.removeEventListener("abort", closeStream);
    closeStream();
  }
  return undefined;
}

/** Yields the pages of a process's `resource` in order. It resumes at another gateway on failure. */
export async function* subscribePages<T extends Cursor>(
  connection: Connection,
  process: Hex,
  { signal, ...start }: SubscribeOptions,
  resource: "log" | "results",
  check: PageCheck<T>,
): AsyncGenerator<T[], void> {
  const [path, position] = [getProcessPath(process), resolveStart(start)];
  checkRange(position.from, undefined);
  const rule = defineReadRule(connection, { process, slot: 1n });
  const limits = { pageTimeoutMs: INITIAL_PAGE_TIMEOUT_MS };
  let firstFailureTime: number | undefined;
  while (!signal?.aborted) {
    // A stream of another history fails like any invalid one, and this check then names the cause.
    if (position.cursor) await checkCursor(connection, process, position.cursor, signal);
    const url = await connection.runOperation(
      rule,
      async (gateway) => {
        await gateway.fetchJson({ path });
        // A subscription that starts at a slot adopts the history that it finds there.
        if (position.from > 1n && !position.cursor) {
          const cursor = await fetchCursor(connection, gateway, process, position.from - 1n);
          position.cursor ??= cursor;
        }
        return gateway.url;
      },
      { signal },
    );
    const cause = yield* streamPages(
      connection,
      url,
      `${path}/${resource}/events`,
      position,
      limits,
      signal,
      check,
    );
    const { timeoutMs } = connection.pool;
    if (!cause || signal?.aborted) {
      firstFailureTime = undefined;
    } else if (performance.now() - (firstFailureTime ??= performance.now()) >= timeoutMs) {
      throw new UnavailableError(`no valid stream within ${timeoutMs} ms: ${cause.message}`, {
        cause,
      });
    }
    connection.pool.demoteGateway(url);
    await raceWithTimeout([], RECONNECT_DELAY_MS);
  }
}

export async function* subscribeLog(
  connection: Connection,
  process: Hex,
  options: SubscribeOptions | undefined,
  markPage: PageMarker<HashedEntry>,
): AsyncGenerator<Marked<HashedEntry>, void> {
  options = parseOptions(options, SUBSCRIBE_OPTIONS);
  const checkPage: PageCheck<HashedEntry> = (context, json, _, { from, cursor }) => {
    const entries = checkLogPage(context, decodeField(logPageCodec, json), process, from);
    checkContinuation(entries[0]?.previous, cursor);
    return entries;
  };
  for await (const page of subscribePages(connection, process, options, "log", checkPage))
    yield* await markPage(page);
}
