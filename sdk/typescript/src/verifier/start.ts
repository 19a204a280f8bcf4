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
  stateAnswerCodec,
} from "../protocol/statements.js";
import type { Dependency } from "./revocation.js";

const MAX_ANSWER_COUNT = 7;

const attestedStartCodec = defineStruct({
  registryVersion: u64,
  answers: defineList(defineSigned(stateAnswerCodec), MAX_ANSWER_COUNT),
});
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

function checkAnswers(
  context: CheckContext,
  { registryVersion, answers }: Decoded<typeof attestedStartCodec>,
): TrustedState {
  const { registry } = context;
  const first = answers[0]?.statement;
  ensure(first?.value.kind === "root", "the start state has no signed state root");
  const { process, slot, value } = first;
  const [signers, threshold] = [listSigners(answers), registry.parameters.committeeThreshold];
  ensure(
    signers.length >= threshold && isStrictlyAscending(signers),
    `the start state needs ${threshold} signers in ascending order`,
  );
  const members = registry.getCommittee(getShard(process), registryVersion);
  for (const answer of answers) {
    const { statement, signer } = answer;
    ensure(
      statement.process === process &&
        statement.slot === slot &&
        statement.value.kind === "root" &&
        statement.value.stateRoot === value.stateRoot,
      "the signers of the start state disagree",
    );
    ensure(
      members.includes(signer) && registry.getNode(signer).status !== "convicted",
      `signer ${signer} of the start state is convicted or not in the committee`,
    );
    context.requireNodeSignature("compute", answer, hashStateAnswer(statement));
  }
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
