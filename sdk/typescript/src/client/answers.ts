/** Accepts a statement once the threshold of one committee has signed it. */

import { ensure, ensureEqual, UnavailableError } from "../errors.js";
import type { Hex } from "../protocol/bytes.js";
import { type Codec, defineList } from "../protocol/codec.js";
import { getShard } from "../protocol/message.js";
import type { Registry } from "../protocol/registry.js";
import { type CheckContext, listSigners } from "../protocol/signatures.js";
import {
  defineSigned,
  type DryRunAnswer,
  dryRunAnswerCodec,
  hashDryRunAnswer,
  hashStateAnswer,
  type Signed,
  type StateAnswer,
  stateAnswerCodec,
} from "../protocol/statements.js";
import { decodeField } from "./gateway.js";

/** The point of a log that an answer is about, and the compute units that signed it. */
export interface Answer {
  process: Hex;
  slot: bigint;
  logHash: Hex;
  signers: number[];
}

export interface AnswerFormat<T> {
  codec: Codec<Signed<T>[]>;
  hashStatement: (statement: T) => Hex;
  /** Hashes the fields in which matching answers agree. */
  hashContent: (statement: T) => Hex;
}

export const STATE_FORMAT: AnswerFormat<StateAnswer> = {
  codec: defineList(defineSigned(stateAnswerCodec)),
  hashStatement: hashStateAnswer,
  hashContent: (answer) => hashStateAnswer({ ...answer, parent: null }),
};

export const DRY_RUN_FORMAT: AnswerFormat<DryRunAnswer> = {
  codec: defineList(defineSigned(dryRunAnswerCodec)),
  hashStatement: hashDryRunAnswer,
  hashContent: hashDryRunAnswer,
};

/**
 * Returns those of `signers` that reach the threshold in one committee of `process`.
 *
 * Committees that ended before `sinceVersion` do not count, and neither do convicted units. An honest
 * gateway with an older registry may send their quorum, so that is an {@link UnavailableError}.
 */
export function findQuorum(
  registry: Registry,
  process: Hex,
  sinceVersion: bigint,
  signers: ReadonlySet<number>,
): number[] | undefined {
  return findShardQuorum(registry, getShard(process), sinceVersion, signers);
}

export function findShardQuorum(
  registry: Registry,
  shard: number,
  sinceVersion: bigint,
  signers: ReadonlySet<number>,
): number[] | undefined {
  const committees = registry.listCommittees(shard);
  const isCounted = (unit: number) =>
    signers.has(unit) && registry.getNode(unit).status !== "convicted";
  const committeeThreshold = registry.getThreshold(shard);
  // The shard may have been added since.
  const firstIndex = committees.findLastIndex(({ version }) => version <= sinceVersion);
  const quorum = committees
    .slice(Math.max(0, firstIndex))
    .map(({ members }) => members.filter(isCounted))
    .findLast((counted) => counted.length >= committeeThreshold);
  const hasSigned = (unit: number) => signers.has(unit);
  if (
    !quorum &&
    committees.some(({ members }) => members.filter(hasSigned).length >= committeeThreshold)
  )
    throw new UnavailableError(
      `signers ${[...signers].join(", ")} are no longer a quorum of shard ${shard}`,
    );
  return quorum;
}

export function checkAnswer<T extends Omit<Answer, "signers">>(
  context: CheckContext,
  format: AnswerFormat<T>,
  json: unknown,
  sinceVersion: bigint,
): T & Answer {
  const answers = decodeField(format.codec, json);
  const statement = answers[0]?.statement;
  ensure(statement, "the response has no signed answer");
  const contentHash = format.hashContent(statement);
  for (const answer of answers) {
    ensureEqual("content hash of an answer", format.hashContent(answer.statement), contentHash);
    context.requireNodeSignature("compute", answer, format.hashStatement(answer.statement));
  }
  const signers = findQuorum(
    context.registry,
    statement.process,
    sinceVersion,
    new Set(listSigners(answers)),
  );
  ensure(
    signers,
    `the answer's signers are below the threshold of the committee of ${statement.process}`,
  );
  return { ...statement, signers };
}
