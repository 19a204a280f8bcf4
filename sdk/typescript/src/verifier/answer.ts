/** The answer to a query, as its committee signed it. Nothing is replayed. */

import { ensure, UnavailableError } from "../errors.js";
import { bytes, type Decoded, defineStruct } from "../protocol/codec.js";
import { hashObject } from "../protocol/hash.js";
import { checkLogPage } from "../protocol/log-page.js";
import type { Registry } from "../protocol/registry.js";
import { runChecks } from "../protocol/signatures.js";
import type { Outcome } from "../protocol/statements.js";
import type { LogPosition } from "./bundle.js";
import type { ReplayOptions } from "./replay.js";
import { checkUnrevoked, listConvictions } from "./revocation.js";
import { segmentCodec } from "./segment.js";
import { attestedFields, checkQuorum } from "./start.js";

export const queryAnswerCodec = defineStruct({
  query: bytes,
  ...attestedFields,
  segment: segmentCodec,
});

export interface VerifiedAnswer extends LogPosition {
  /** That of the slot. */
  timestamp: bigint;
  query: Uint8Array;
  outcome: Outcome;
  signers: number[];
}

export async function verifyAnswer(
  registry: Registry,
  proof: Decoded<typeof queryAnswerCodec>,
  options: ReplayOptions,
): Promise<VerifiedAnswer> {
  const { query, answers, segment } = proof;
  const verified = await runChecks(registry, (context) => {
    const { process, slot, value, signers } = checkQuorum(context, proof, "answer");
    ensure(value.kind === "query", "the file has no signed answer to a query");
    ensure(value.query === hashObject(query), "the answer is for another query");
    const [entry, ...others] = checkLogPage(context, segment.log, process, slot);
    ensure(entry && others.length === 0, `the file lacks exactly the entry of slot ${slot}`);
    const { logHash, timestamp } = entry;
    ensure(
      answers.every(({ statement }) => statement.logHash === logHash),
      `the answer is about another log than the certified slot ${slot}`,
    );
    return { process, slot, logHash, timestamp, query, outcome: value.outcome, signers };
  });
  for (const { parent } of answers.map(({ statement }) => statement))
    if (parent)
      await checkUnrevoked(registry, segment.objects, verified.process, { parent }, options);
  const culprits = listConvictions(registry, options).flatMap(({ culprits }) => culprits);
  if (verified.signers.every((signer) => culprits.includes(signer)))
    throw new UnavailableError("every signer of the answer is convicted; repeat the query");
  return verified;
}
