/** Checks that the pages of a response continue a lane without a gap. */

import { ensure, ensureEqual } from "../errors.js";
import { areBytesEqual } from "../protocol/bytes.js";
import { decode, encode } from "../protocol/codec.js";
import {
  comparePositions,
  type FeedFilter,
  feedFilterCodec,
  type FeedPage,
  type FeedRow,
  feedRowsCodec,
  hashPageStatement,
  type LanePosition,
} from "../protocol/feed-page.js";
import { hashObject } from "../protocol/hash.js";
import { type CheckContext, listSigners } from "../protocol/signatures.js";
import { findShardQuorum } from "./answers.js";

/** What every page of a response must answer. */
export interface FeedRequest {
  filter: FeedFilter;
  nonce: bigint;
  sinceVersion: bigint;
}

export interface LaneProgress {
  /** Every selected slot up to `end`, in the lane's order. */
  rows: { row: FeedRow; signers: number[] }[];
  end: LanePosition;
  /** A height that the lane had reached during the request. Absent if there is no page. */
  certifiedHeight?: bigint;
}

function checkSigners(context: CheckContext, { statements }: FeedPage, request: FeedRequest) {
  const statement = statements[0]?.statement;
  ensure(statement, "a page has no signature");
  const { query, outcome } = statement;
  for (const signed of statements) {
    // Signers may differ only in the height.
    const height = signed.statement.certifiedHeight;
    const digest = hashPageStatement({ query, outcome, certifiedHeight: height });
    context.requireNodeSignature("compute", signed, digest);
  }
  const { registry } = context;
  const signed = new Set(listSigners(statements));
  const signers = findShardQuorum(registry, query.shard, request.sinceVersion, signed);
  ensure(signers, `the signers of a page of shard ${query.shard} are below the threshold`);
  ensureEqual("nonce of a page", query.nonce, request.nonce);
  ensure(
    areBytesEqual(encode(feedFilterCodec, query.filter), encode(feedFilterCodec, request.filter)),
    "a page has another filter",
  );
  // The lowest is at most an honest member's. A unit without a committee membership may not follow the lane.
  const certifiedHeight = statements
    .filter(({ signer }) => signers.includes(signer))
    .map(({ statement }) => statement.certifiedHeight)
    .reduce((lowest, height) => (height < lowest ? height : lowest));
  return { query, outcome, signers, certifiedHeight };
}

/** Returns how far `pages` continue `lane` from `start`, or undefined if its history has changed. */
export function checkLanePages(
  context: CheckContext,
  pages: FeedPage[],
  request: FeedRequest,
  lane: number,
  start: LanePosition,
): LaneProgress | undefined {
  const { registry } = context;
  const ends = new Map<number, LanePosition>();
  const progress: LaneProgress = { rows: [], end: start };
  let lastBlock: string | undefined;
  for (const page of pages) {
    const shard = page.statements[0]?.statement.query.shard;
    if (shard !== undefined && registry.getLane(shard) !== lane) continue;
    const { query, outcome, signers, certifiedHeight } = checkSigners(context, page, request);
    ensure(
      comparePositions(query.after, ends.get(query.shard) ?? start) === 0,
      `a page of shard ${query.shard} does not continue the previous one`,
    );
    if (outcome.kind === "historyChanged") return undefined;
    const block = `${query.lastHeight} at ${outcome.lastTime}`;
    ensureEqual(`last block of a page of lane ${lane}`, block, (lastBlock ??= block));
    ensureEqual("hash of a page's rows", hashObject(page.rows), outcome.hash);
    for (const row of decode(feedRowsCodec, page.rows)) progress.rows.push({ row, signers });
    ends.set(query.shard, outcome.end);
    if (certifiedHeight >= (progress.certifiedHeight ?? 0n))
      progress.certifiedHeight = certifiedHeight;
  }
  if (ends.size === registry.listShards(lane).length)
    progress.end = [...ends.values()].toSorted(comparePositions)[0] ?? start;
  progress.rows = progress.rows
    .filter(({ row }) => comparePositions(row.position, progress.end) <= 0)
    .sort((first, second) => comparePositions(first.row.position, second.row.position));
  return progress;
}
