/** Reports of a majority of a lane's replicas, which prove that something is absent. */

import { ensure, ensureEqual } from "../errors.js";
import {
  bool,
  type Decoded,
  defineList,
  defineOption,
  defineStruct,
  u16,
  u32,
  u64,
} from "./codec.js";
import { defineHash, hashCodec, HashTag, processIdCodec, publicKeyCodec } from "./hash.js";
import { isStrictlyAscending } from "./merkle.js";
import { type ClientMessage, getShard } from "./message.js";
import { CONTROL_LANE } from "./placement.js";
import { type CheckContext, listSigners } from "./signatures.js";
import { defineSigned, type Signed } from "./statements.js";

export const MAX_TIMESTAMP_SKEW = 2_000_000n;
const MAX_TTL = 600_000_000n;
/** The low bits of a Raft term count the elections within its recovery epoch. */
const ELECTION_BIT_COUNT = 30n;

const queryCodec = defineStruct({
  nonce: u64,
  process: defineOption(processIdCodec),
  messageId: defineOption(hashCodec),
});
const reportCodec = defineStruct({
  query: queryCodec,
  membership: u32,
  term: u64,
  blockTime: u64,
  clockTime: u64,
  leader: defineOption(u16),
  registryVersion: u64,
  lastSlot: u64,
  isSpawned: bool,
  messageSlot: defineOption(u64),
});
export const reportsCodec = defineList(defineSigned(reportCodec));
export const hashReport = defineHash(HashTag.laneReport, reportCodec);

const processListCodec = defineStruct({
  first: processIdCodec,
  owner: defineOption(publicKeyCodec),
  term: u64,
  blockTime: u64,
  processes: defineList(defineStruct({ process: processIdCodec, lastSlot: u64 })),
});
export const processListsCodec = defineList(defineSigned(processListCodec));
export const hashProcessList = defineHash(HashTag.processList, processListCodec);

export type ProcessList = Decoded<typeof processListCodec>;
export type ReportQuery = Decoded<typeof queryCodec>;
type Report = Decoded<typeof reportCodec>;

/** Why a message without a slot gets none. A temporary cause can end before the message expires. */
export interface Refusal {
  cause: string;
  isPermanent: boolean;
}

/** Reports that together cover every block that was certified before their nonce was chosen. */
export class ReportQuorum {
  readonly #replicas: readonly number[];

  /** Checks that `reports` answer `query`, and include a majority of the latest set that they name. */
  constructor(
    context: CheckContext,
    query: ReportQuery,
    private readonly reports: Signed<Report>[],
  ) {
    const { registry } = context;
    ensure(isStrictlyAscending(listSigners(reports)), "signers are not strictly ascending");
    for (const report of reports) {
      for (const field of ["nonce", "process", "messageId"] as const) {
        const [actual, expected] = [report.statement.query[field], query[field]];
        ensureEqual(`${field} of a report`, String(actual), String(expected));
      }
      context.requireNodeSignature("storage", report, hashReport(report.statement));
    }
    const lane = query.process ? registry.getLane(getShard(query.process)) : CONTROL_LANE;
    const membership = this.getMaximum(({ membership }) => BigInt(membership));
    this.#replicas = registry.getReplicaSet(lane, Number(membership));
    ensure(
      this.#hasMajority(() => true),
      `${reports.length} reports are no majority of lane ${lane}`,
    );
  }

  get hasMessage(): boolean {
    return this.reports.some(({ statement }) => statement.messageSlot !== null);
  }

  get hasLeader(): boolean {
    return this.reports.some(({ statement }) => statement.leader !== null);
  }

  getMaximum(getValue: (report: Report) => bigint): bigint {
    const values = this.reports.map(({ statement }) => getValue(statement));
    return values.reduce((maximum, value) => (value > maximum ? value : maximum), 0n);
  }

  /**
   * For reports on the control lane: the latest recovery epoch, and the registry's version in it.
   * A replica that has missed a recovery may report a higher version of the abandoned history.
   */
  getRegistryPosition(): { epoch: bigint; version: bigint } {
    const getEpoch = ({ term }: Report) => term >> ELECTION_BIT_COUNT;
    const epoch = this.getMaximum(getEpoch);
    const getVersion = (report: Report) =>
      getEpoch(report) === epoch ? report.registryVersion : 0n;
    return { epoch, version: this.getMaximum(getVersion) };
  }

  /** Whether the block with `term` and `blockTime` is at least the last of every report. */
  isCoveredBy({ term, blockTime }: Pick<Report, "term" | "blockTime">): boolean {
    const epoch = term >> ELECTION_BIT_COUNT;
    return this.reports.every(({ statement }) => {
      const reportedEpoch = statement.term >> ELECTION_BIT_COUNT;
      return reportedEpoch === epoch ? statement.blockTime <= blockTime : reportedEpoch < epoch;
    });
  }

  /** Returns the network's time: the median of the reported clocks, or the last block's if later. */
  getTime(): bigint {
    const times = this.reports.map(({ statement }) => statement.clockTime);
    const median = times.sort((left, right) => Number(left - right))[times.length >> 1] ?? 0n;
    return this.getMaximum(({ blockTime }) => (blockTime > median ? blockTime : median));
  }

  /** Returns why `message`, the subject of the query, has no slot and is inadmissible. */
  findRefusal({ target, expiresAt, body }: ClientMessage): Refusal | undefined {
    if (this.hasMessage) return undefined;
    const time = this.getTime();
    if (this.#hasExpired(expiresAt)) {
      const cause = `message expired: expires_at is ${expiresAt} and must be at least ${time} by the network's clock`;
      return { cause, isPermanent: true };
    }
    const isSpawned = this.reports.some(({ statement }) => statement.isSpawned);
    if (body.spawn && isSpawned)
      return { cause: `process ${target} is already spawned`, isPermanent: true };
    if (!body.spawn && !isSpawned)
      return { cause: `unknown process ${target}`, isPermanent: false };
    // The reported clocks lag the sender's, which may have chosen exactly the limit.
    if (expiresAt - time <= MAX_TTL + MAX_TIMESTAMP_SKEW) return undefined;
    const cause = `time to expiry in microseconds by the network's clock is ${expiresAt - time}, above the limit of ${MAX_TTL}`;
    return { cause, isPermanent: false };
  }

  #hasExpired(expiresAt: bigint): boolean {
    if (this.getMaximum(({ blockTime }) => blockTime) > expiresAt) return true;
    // An idle lane certifies no later block. An earlier one that the majority lacks can still be
    // certified only if their leader has it.
    return this.reports.some(({ signer, statement: leading }) => {
      const isFollowing = ({ leader, term, clockTime }: Report) =>
        leader === signer && term === leading.term && clockTime > expiresAt + MAX_TIMESTAMP_SKEW;
      return isFollowing(leading) && this.#hasMajority(isFollowing);
    });
  }

  #hasMajority(isCounted: (report: Report) => boolean): boolean {
    const counted = this.reports.filter(
      ({ signer, statement }) => this.#replicas.includes(signer) && isCounted(statement),
    );
    return counted.length * 2 > this.#replicas.length;
  }
}
