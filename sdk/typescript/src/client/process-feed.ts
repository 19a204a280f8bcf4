/** The attested results of every process of an owner or a module. */

import { ensure, ensureAtMost, InvalidInputError, StaleAnswerError } from "../errors.js";
import { type OptionSchema, parseOptions } from "../options.js";
import type { Hex } from "../protocol/bytes.js";
import { encode } from "../protocol/codec.js";
import {
  comparePositions,
  type FeedFilter,
  feedFilterCodec,
  feedPagesCodec,
  hasPassed,
  type LanePosition,
} from "../protocol/feed-page.js";
import type { Registry } from "../protocol/registry.js";
import type { ExecutionResult } from "../protocol/statements.js";
import type { AttestedResult } from "./cascade.js";
import type { Connection } from "./connection.js";
import { HistoryChangedError } from "./cursor.js";
import {
  checkLaneCount,
  formatPosition,
  formatScope,
  LANE_START,
  parseFeedCursor,
} from "./feed-cursor.js";
import { checkLanePages, type LaneProgress } from "./feed-proof.js";
import { raceWithTimeout } from "./gateway-pool.js";
import { decodeField, type Gateway, getField } from "./gateway.js";
import type { Marked, PageMarker } from "./log.js";
import { validateId } from "./paths.js";
import { defineReadRule } from "./refusals.js";
import { RESULT_FILTER_OPTIONS, type ResultFilter } from "./results.js";
import { PROCESS_FILTER_OPTIONS, type ProcessFilter } from "./search.js";
import { generateNonce } from "./signing.js";

const POLL_INTERVAL_MS = 100;
/** Bounds how long a gateway can hide added lanes from a feed that follows. */
const LANE_CHECK_INTERVAL_MS = 2000;
const MAX_FILTER_BYTES = 16 << 10;

export interface FeedOptions extends ProcessFilter, ResultFilter {
  /** The `cursor` of an earlier item. */
  after?: string;
  /** Wait for further results at the end. */
  follow?: boolean;
  signal?: AbortSignal;
}

const FEED_OPTIONS: OptionSchema<FeedOptions> = {
  ...PROCESS_FILTER_OPTIONS,
  ...RESULT_FILTER_OPTIONS,
  after: "a string",
  follow: "a boolean",
  signal: "an AbortSignal",
};

export interface FeedItem extends Marked<AttestedResult> {
  /** The module of the process after the slot, or else that of its first spawn. */
  module: Hex;
  /** In the slot of a successful upgrade, the replaced module. It ran the slot's timers. */
  previousModule: Hex | null;
  /**
   * The time of the slot's block, in microseconds since the Unix epoch. A slot that precedes the
   * first spawn of its process has that of the spawn's block.
   */
  blockTime: bigint;
  cursor: string;
}

interface LaneState {
  position: LanePosition;
  /** A height that the committees have signed. The next response must advance towards it. */
  knownHeight: bigint;
}

function getMaximum(first: bigint, second = 0n): bigint {
  return first > second ? first : second;
}

function validateFilter({ owner, module, tags = [], failed = false }: FeedOptions): FeedFilter {
  const filter = {
    owner: owner === undefined ? null : validateId("owner", owner),
    module: module === undefined ? null : validateId("module", module),
    tags,
    isFailureOnly: failed,
  };
  const size = encode(feedFilterCodec, filter).length;
  if (size > MAX_FILTER_BYTES)
    throw new InvalidInputError(`the filter has ${size} bytes, above ${MAX_FILTER_BYTES}`);
  return filter;
}

/** Extends `lanes` to `laneCount`, with the start of each lane that the network has added. */
function addLanes(lanes: LaneState[], laneCount: number): LaneState[] {
  const createLane = (_: unknown, lane: number) =>
    lanes[lane] ?? { position: LANE_START, knownHeight: 0n };
  return Array.from({ length: Math.max(lanes.length, laneCount) }, createLane);
}

/** Loads every lane that a storage majority knows. One gateway's registry may lack some. */
function confirmLanes(connection: Connection, signal: AbortSignal | undefined): Promise<Registry> {
  return connection.pool.runOperation((gateway) => connection.confirmRegistry(gateway), { signal });
}

/** Returns the time of the last block of each lane, by a storage majority. */
function confirmBlockTimes(
  connection: Connection,
  signal: AbortSignal | undefined,
): Promise<bigint[]> {
  const { registry } = connection;
  const confirmTime = async (gateway: Gateway, lane: number) =>
    (await connection.fetchLaneReports(gateway, lane)).getMaximum(({ blockTime }) => blockTime);
  const lanes = [...Array(registry.parameters.laneCount).keys()];
  return connection.pool.runOperation(
    (gateway) => Promise.all(lanes.map((lane) => confirmTime(gateway, lane))),
    { signal },
  );
}

/** Returns the progress of each lane, with the heights that the gateway claims. */
async function fetchProgress(
  connection: Connection,
  filter: FeedFilter,
  requestedLanes: LaneState[],
  after: string,
  signal: AbortSignal | undefined,
): Promise<{ progress: LaneProgress[]; claimedHeights: bigint[] }> {
  const nonce = generateNonce();
  const query = {
    owner: filter.owner ?? undefined,
    module: filter.module ?? undefined,
    tags: JSON.stringify(filter.tags),
    failed: filter.isFailureOnly,
    after,
    nonce,
  };
  const rule = defineReadRule(connection, {});
  const outcome = await connection.fetchVerified(
    { path: "results", query },
    rule,
    (context, json, sinceVersion) => {
      const pages = decodeField(feedPagesCodec, json);
      const heights = getField(json, "heights");
      ensure(Array.isArray(heights) && heights.every(Number.isSafeInteger), "invalid heights");
      // The gateway may know added lanes, which a failed check makes this client load.
      ensureAtMost(
        "lane count of a response",
        heights.length,
        context.registry.parameters.laneCount,
      );
      const lanes = addLanes(requestedLanes, heights.length);
      const progress = [];
      for (const [lane, { position }] of lanes.entries()) {
        const request = { filter, nonce, sinceVersion };
        const next = checkLanePages(context, pages, request, lane, position);
        if (!next) return { changedLane: lane, height: position.height };
        progress.push(next);
      }
      const claimedHeights = heights.map((height) => BigInt(height as number));
      for (const [lane, { position, knownHeight }] of lanes.entries()) {
        const { end = position, certifiedHeight } = progress[lane] ?? {};
        ensure(certifiedHeight !== undefined, `the response has no page of lane ${lane}`);
        const height = getMaximum(knownHeight, claimedHeights[lane]);
        // A response has room for few large rows, so a lane may wait for the older rows of another.
        const isAhead = progress.some(
          ({ rows: [first] }) => first && first.row.position.time <= position.time,
        );
        if (comparePositions(end, position) === 0 && !hasPassed(position, height) && !isAhead) {
          throw new StaleAnswerError(
            `the gateway withholds lane ${lane} from height ${position.height} to ${height}`,
          );
        }
      }
      return { progress, claimedHeights };
    },
    { isPage: true, signal },
  );
  if (outcome.progress) return outcome;
  throw new HistoryChangedError(
    `lane ${outcome.changedLane} no longer has the block at height ${outcome.height} that the cursor names. The network was restored from a backup. Discard what was read, and start again without a cursor`,
  );
}

export async function* readProcessFeed(
  connection: Connection,
  options: FeedOptions | undefined,
  markPage: PageMarker<ExecutionResult>,
): AsyncGenerator<FeedItem, void> {
  options = parseOptions(options, FEED_OPTIONS);
  const { after, follow = false, signal } = options;
  const filter = validateFilter(options);
  const scope = formatScope(connection.registry, filter);
  const positions = after === undefined ? [] : parseFeedCursor(after, scope);
  if (signal?.aborted) return;
  let laneCheckTime = performance.now();
  const registry = await confirmLanes(connection, signal);
  if (after !== undefined) checkLaneCount(registry, positions.length);
  let lanes = positions.map((position): LaneState => ({ position, knownHeight: 0n }));
  const listCursorParts = () => [...lanes.map(({ position }) => formatPosition(position)), scope];
  let signedHeights: bigint[] | undefined;
  let claimedHeights: bigint[] = [];
  let endTimes: bigint[] | undefined;
  while (!signal?.aborted) {
    if (follow && performance.now() - laneCheckTime >= LANE_CHECK_INTERVAL_MS) {
      laneCheckTime = performance.now();
      await confirmLanes(connection, signal);
    }
    lanes = addLanes(lanes, connection.registry.parameters.laneCount);
    const response = await fetchProgress(
      connection,
      filter,
      lanes,
      listCursorParts().join("."),
      signal,
    );
    lanes = addLanes(lanes, response.progress.length);
    const cursorParts = listCursorParts();
    for (const [lane, { rows, end, certifiedHeight = 0n }] of response.progress.entries()) {
      const results = await markPage(rows.map(({ row }) => row.result));
      for (const [index, { row, signers }] of rows.entries()) {
        if (signal?.aborted) return;
        const { result, module, previousModule, position } = row;
        cursorParts[lane] = formatPosition(position);
        const cursor = cursorParts.join(".");
        yield {
          ...(results[index] ?? result),
          signers,
          module,
          previousModule,
          blockTime: position.time,
          cursor,
        };
      }
      cursorParts[lane] = formatPosition(end);
      lanes[lane] = { position: end, knownHeight: certifiedHeight };
    }
    const hasReached = (heights: bigint[]) =>
      lanes.every(({ position }, lane) => hasPassed(position, heights[lane] ?? 0n));
    // Neither the gateway nor one unit can lower the end alone.
    signedHeights ??= lanes.map(({ knownHeight }) => knownHeight);
    // A claim has no proof, so a later and lower one replaces it.
    claimedHeights = response.claimedHeights.map((height, lane) => {
      const earlierHeight = claimedHeights[lane] ?? height;
      return earlierHeight < height ? earlierHeight : height;
    });
    if (!follow && hasReached(signedHeights)) {
      if (hasReached(claimedHeights)) return;
      // A busy lane would advance towards a false claim for ever.
      const times = (endTimes ??= await confirmBlockTimes(connection, signal));
      const isAtEnd = ({ position }: LaneState, lane: number) =>
        hasPassed(position, claimedHeights[lane] ?? 0n) || position.time > (times[lane] ?? 0n);
      if (lanes.every(isAtEnd)) return;
    }
    if (follow && hasReached(response.claimedHeights)) await raceWithTimeout([], POLL_INTERVAL_MS);
  }
}
