/** The state from which a bundle's replay starts. */

import { ensure, ensureEqual } from "../errors.js";
import type { Hex } from "../protocol/bytes.js";
import { type Decoded, defineList, defineStruct, defineUnion, u64 } from "../protocol/codec.js";
import { isStrictlyAscending } from "../protocol/merkle.js";
import { getShard } from "../protocol/message.js";
import { type CheckContext, listSigners } from "../protocol/signatures.js";
import {
  checkCounted,
  checkNotRevoked,
  countedCheckpointCodec,
  defineSigned,
  hashStateAnswer,
  type StateAnswer,
  stateAnswerCodec,
} from "../protocol/statements.js";
import type { Dependency } from "./revocation.js";

const MAX_ANSWER_COUNT = 7;

export const attestedFields = {
  registryVersion: u64,
  answers: defineList(defineSigned(stateAnswerCodec), MAX_ANSWER_COUNT),
};
const attestedStartCodec = defineStruct(attestedFields);
export const bundleStartCodec = defineUnion({
  empty: defineStruct({}),
  checkpoint: countedCheckpointCodec,
  attested: attestedStartCodec,
});

/** A state that a verdict takes on the word of `signers`. */
export interface TrustedState {
  process: Hex;
  slot: bigint;
  stateRoot: Hex;
  signers: number[];
}

/** Returns the statement in which the threshold of a committee agrees. `subject` names its value in errors. */
export function checkQuorum(
  context: CheckContext,
  { registryVersion, answers }: Decoded<typeof attestedStartCodec>,
  subject: string,
): StateAnswer & { signers: number[] } {
  const { registry } = context;
  const first = answers[0]?.statement;
  const signers = listSigners(answers);
  const threshold = registry.getThreshold(first ? getShard(first.process) : 0);
  ensure(
    first && signers.length >= threshold && isStrictlyAscending(signers),
    `the ${subject} needs ${threshold} signers in ascending order`,
  );
  const members = registry.getCommittee(getShard(first.process), registryVersion);
  const hashValue = (statement: StateAnswer) =>
    hashStateAnswer({ ...statement, logHash: first.logHash, parent: null });
  for (const answer of answers) {
    const { statement, signer } = answer;
    ensure(hashValue(statement) === hashValue(first), `the signers of the ${subject} disagree`);
    ensure(
      members.includes(signer) && registry.getNode(signer).status !== "convicted",
      `signer ${signer} of the ${subject} is convicted or not in the committee`,
    );
    context.requireNodeSignature("compute", answer, hashStateAnswer(statement));
  }
  return { ...first, signers };
}

function checkAnswers(
  context: CheckContext,
  start: Decoded<typeof attestedStartCodec>,
): TrustedState {
  const value = start.answers[0]?.statement.value;
  ensure(value?.kind === "root", "the start state has no signed state root");
  const { process, slot, signers } = checkQuorum(context, start, "start state");
  return { process, slot, stateRoot: value.stateRoot, signers };
}

/** Returns null for the empty state. */
export function checkStart(
  context: CheckContext,
  start: Decoded<typeof bundleStartCodec>,
  process: Hex,
): TrustedState | null {
  if (start.kind === "empty") return null;
  if (start.kind === "attested") {
    const state = checkAnswers(context, start);
    ensureEqual("process of the start state", state.process, process);
    return state;
  }
  const { checkpoint, registryVersion, signatures } = start;
  ensureEqual("process of the checkpoint", checkpoint.process, process);
  checkNotRevoked(context.registry, checkpoint, registryVersion);
  checkCounted(context, start);
  const { slot, stateRoot } = checkpoint;
  return { process, slot, stateRoot, signers: listSigners(signatures) };
}

/** Returns the checkpoints from which `start` follows, according to its signers. */
export function listDependencies(start: Decoded<typeof bundleStartCodec>): Dependency[] {
  if (start.kind === "empty") return [];
  if (start.kind === "checkpoint") return [{ parent: start.checkpoint, counted: start }];
  return start.answers.flatMap(({ statement: { parent } }) => (parent ? [{ parent }] : []));
}
