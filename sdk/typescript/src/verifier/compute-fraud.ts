/** Fraud proofs against compute units. */

import { ensure, ensureEqual, VerificationError } from "../errors.js";
import { assignmentCodec, checkAssignment } from "../protocol/assignment.js";
import { areBytesEqual, type Hex } from "../protocol/bytes.js";
import {
  type BlockId,
  type BlockProof,
  blockProofCodec,
  checkBlockProof,
} from "../protocol/certificate.js";
import {
  bytes,
  type Decoded,
  defineList,
  defineOption,
  defineStruct,
  defineUnion,
  encode,
  unit,
} from "../protocol/codec.js";
import { defineHash, hashObject, HashTag } from "../protocol/hash.js";
import { evidenceCodec } from "../protocol/log-page.js";
import { isStrictlyAscending } from "../protocol/merkle.js";
import { hashMessage, hashTimer, messageCodec } from "../protocol/message.js";
import { checkDenial, checkSlotDenial, denialCodec } from "../protocol/origin.js";
import type { Registry } from "../protocol/registry.js";
import {
  type CheckContext,
  listSigners,
  type NodeSignature,
  runChecks,
} from "../protocol/signatures.js";
import {
  type Attested,
  checkAttestation,
  checkCounted,
  checkNotRevoked,
  type CountedCheckpoint,
  countedCheckpointCodec,
  defineAttested,
  defineSigned,
  executionResultCodec,
  executionResultV1Codec,
  hashCheckpoint,
  hashExecutionResult,
  hashExecutionResultV1,
  hashStateAnswer,
  outcomeCodec,
  processCodeCodec,
  type Parent,
  stateAnswerCodec,
} from "../protocol/statements.js";
import type { Finding } from "./fraud.js";
import type { ReplayOptions } from "./replay.js";
import { compressedCodec, type ReplayedSegment, replaySegment } from "./segment.js";

const MAX_SIGNER_COUNT = 16;

const hashEvidence = defineHash(HashTag.evidence, evidenceCodec);
const attestations = defineList(defineAttested(unit));
const statementCodec = defineUnion({
  resultV1: defineStruct({ result: executionResultV1Codec, attestations }),
  message: defineStruct({ message: messageCodec, attestations }),
  answer: defineStruct({ answer: defineSigned(stateAnswerCodec), query: bytes }),
  checkpoint: countedCheckpointCodec,
  result: defineStruct({ result: executionResultCodec, attestations }),
  loggedMessage: defineStruct({
    message: messageCodec,
    attestations,
    assignment: assignmentCodec,
    evidence: evidenceCodec,
  }),
});
export const falseLogHashCodec = defineStruct({
  statement: statementCodec,
  assignment: assignmentCodec,
});
export const falseExecutionCodec = defineStruct({
  statement: statementCodec,
  premises: defineList(blockProofCodec),
  checkpoint: defineOption(countedCheckpointCodec),
  segment: compressedCodec,
});

export const falseOriginCodec = defineStruct({
  denial: denialCodec,
  execution: falseExecutionCodec,
});

const slotEvidenceCodec = defineStruct({
  statement: statementCodec,
  premises: defineList(blockProofCodec),
});
export const falseSlotCodec = defineStruct({ denial: denialCodec, evidence: slotEvidenceCodec });

type Statement = Decoded<typeof statementCodec>;

/** What a statement is about, and who signed it. */
interface Claim {
  process: Hex;
  slot: bigint;
  logHash?: Hex;
  /** Null for the empty state, and undefined if the statement binds no parent. */
  parent?: Parent | null;
  culprits: number[];
}

function checkSignerList(signatures: NodeSignature[]): number[] {
  const signers = listSigners(signatures);
  ensure(
    signers.length >= 1 && signers.length <= MAX_SIGNER_COUNT && isStrictlyAscending(signers),
    `a statement needs 1 to ${MAX_SIGNER_COUNT} strictly ascending signers`,
  );
  return signers;
}

function checkCosigners(
  context: CheckContext,
  attestations: Attested<null>[],
  leaf: Hex,
  registryVersion?: bigint,
): number[] {
  for (const attested of attestations) {
    ensureEqual("item count of an attestation", attested.batch.items.length, 1);
    checkAttestation(context, attested, () => leaf, registryVersion);
  }
  return checkSignerList(attestations);
}

function checkCheckpointSigners(
  context: CheckContext,
  { checkpoint, registryVersion, signatures }: CountedCheckpoint,
): number[] {
  const digest = hashCheckpoint(checkpoint);
  for (const signature of signatures)
    context.requireNodeSignature("compute", signature, digest, registryVersion);
  return checkSignerList(signatures);
}

/**
 * Checks that the log holds the signatures of `attestations`, and returns a registry version of their history.
 * A recovery keeps a prefix of the cuts, so it has also kept the slot of which an honest signer spoke.
 */
function checkLoggedEvidence(
  context: CheckContext,
  { attestations, assignment, evidence }: Extract<Statement, { kind: "loggedMessage" }>,
): bigint {
  ensure(
    context.registry.parameters.replicationFactor === null,
    "with a replication_factor, a recovery can keep a message and lose its source's slot",
  );
  checkAssignment(context, assignment);
  ensureEqual("hash of the evidence", hashEvidence(evidence), assignment.slice.evidenceHash);
  for (const { signer, signature } of attestations) {
    ensure(
      evidence.some((logged) => logged.signer === signer && logged.signature === signature),
      `the log does not hold the attestation of node ${signer}`,
    );
  }
  return assignment.slice.header.registryVersion;
}

function checkSignatures(context: CheckContext, statement: Statement): Claim {
  switch (statement.kind) {
    case "resultV1": {
      const { result, attestations } = statement;
      return {
        ...result,
        culprits: checkCosigners(context, attestations, hashExecutionResultV1(result)),
      };
    }
    case "result": {
      const { result, attestations } = statement;
      return {
        ...result,
        culprits: checkCosigners(context, attestations, hashExecutionResult(result)),
      };
    }
    case "message":
    case "loggedMessage": {
      const { message, attestations } = statement;
      const version = "evidence" in statement ? checkLoggedEvidence(context, statement) : undefined;
      ensure(message.kind !== "client", "a client message is not a statement of a compute unit");
      const process = message.kind === "timer" ? message.target : message.source;
      return {
        process,
        slot: message.sourceSlot,
        culprits: checkCosigners(context, attestations, hashMessage(message), version),
      };
    }
    case "answer": {
      const { answer } = statement;
      context.requireNodeSignature("compute", answer, hashStateAnswer(answer.statement));
      return { ...answer.statement, culprits: [answer.signer] };
    }
    case "checkpoint":
      return { ...statement.checkpoint, culprits: checkCheckpointSigners(context, statement) };
  }
}

/** Returns the origin that the attestations of a result or message share, as a claim's `parent`. */
function getCommonOrigin(statement: Statement, slot: bigint): Claim["parent"] {
  if (!("attestations" in statement)) return undefined;
  const [origin, ...others] = statement.attestations.map(({ origins }) =>
    origins ? (origins[0]?.origin ?? null) : undefined,
  );
  const isEqual = (other: Claim["parent"]) =>
    other && origin
      ? other.slot === origin.slot && other.stateRoot === origin.stateRoot
      : other === origin;
  ensure(others.every(isEqual), "the attestations have different origins");
  const isTimer = "message" in statement && statement.message.kind === "timer";
  // No honest unit names such an origin, so it must not protect its signer.
  return origin && origin.slot >= slot && !isTimer ? undefined : origin;
}

function checkStatement(context: CheckContext, statement: Statement): Claim {
  const claim = checkSignatures(context, statement);
  const { parent, ...unbound } = claim;
  // No honest unit names such a parent, so it must not protect its signer.
  if (statement.kind === "answer" && parent && parent.slot > claim.slot) return unbound;
  const origin = getCommonOrigin(statement, claim.slot);
  return origin === undefined ? claim : { ...claim, parent: origin };
}

/** Returns a text that sorts like the id. */
function formatBlockId({ lane, height, hash }: BlockId): string {
  return `${String(lane).padStart(5, "0")}/${String(height).padStart(20, "0")}/${hash}`;
}

/** An honest unit attests what a lost block sends, so each premise of a message needs a proof. */
function checkPremises(context: CheckContext, statement: Statement, proofs: BlockProof[]): void {
  const attestations = "message" in statement ? statement.attestations : [];
  const premises = new Set(
    attestations.flatMap(({ premise }) => (premise ? [formatBlockId(premise)] : [])),
  );
  ensureEqual("count of proven premises", proofs.length, premises.size);
  const proven = proofs.map((proof) => formatBlockId(checkBlockProof(context, proof)));
  ensureEqual("list of proven premises", proven.join(), [...premises].sort().join());
}

/** Checks the start of a claim without a parent. Returns its slot if the verdict must trust it. */
function checkStart(
  context: CheckContext,
  claim: Claim,
  counted: CountedCheckpoint,
): bigint | null {
  const { registry } = context;
  const { checkpoint } = counted;
  ensure(
    claim.parent === undefined,
    "a statement that binds a parent cannot start from another checkpoint",
  );
  ensureEqual("process of the checkpoint", checkpoint.process, claim.process);
  ensure(
    checkpoint.slot < claim.slot,
    `checkpoint slot ${checkpoint.slot} is not before slot ${claim.slot}`,
  );
  const signers = listSigners(counted.signatures);
  const hasRevocation = registry.convictions.some(
    ({ revokedCheckpoint: revoked }) =>
      revoked?.process === claim.process && revoked.slot <= checkpoint.slot,
  );
  if (!hasRevocation && claim.culprits.every((culprit) => signers.includes(culprit))) {
    checkCheckpointSigners(context, counted);
    return null;
  }
  checkCounted(context, counted);
  checkNotRevoked(registry, checkpoint, counted.registryVersion);
  for (const signer of signers)
    ensure(
      registry.getNode(signer).status !== "convicted",
      `checkpoint signer ${signer} is convicted`,
    );
  return checkpoint.slot;
}

/** Returns the name of the signed value that the replay contradicts, if there is one. */
async function findContradiction(
  statement: Statement,
  claim: Claim,
  { process, lastResult }: ReplayedSegment,
): Promise<string | false> {
  if (claim.logHash !== undefined && claim.logHash !== process.position.logHash) return "log hash";
  if (statement.kind === "checkpoint")
    return statement.checkpoint.stateRoot !== (await process.computeStateRoot()) && "state root";
  if (statement.kind === "answer") {
    const { value } = statement.answer.statement;
    if (value.kind === "root")
      return value.stateRoot !== (await process.computeStateRoot()) && "state root";
    if (value.kind === "code") {
      const replayed = encode(processCodeCodec, process.describeCode());
      return !areBytesEqual(encode(processCodeCodec, value.code), replayed) && "code";
    }
    ensureEqual("hash of the query", hashObject(statement.query), value.query);
    const replayed = encode(outcomeCodec, await process.runQuery(statement.query));
    return !areBytesEqual(encode(outcomeCodec, value.outcome), replayed) && "query outcome";
  }
  if ("message" in statement && statement.message.kind === "timer") {
    return hashTimer(statement.message) !== (process.timer && hashTimer(process.timer)) && "timer";
  }
  ensure(lastResult, "the segment has no entries");
  if (statement.kind === "resultV1")
    return (
      hashExecutionResultV1(statement.result) !== hashExecutionResultV1(lastResult) && "result"
    );
  if (statement.kind === "result")
    return hashExecutionResult(statement.result) !== hashExecutionResult(lastResult) && "result";
  const signedId = hashMessage(statement.message);
  return lastResult.outbox.every(({ messageId }) => messageId !== signedId) && "delivery";
}

async function isCountedCheckpoint(registry: Registry, statement: Statement): Promise<boolean> {
  if (statement.kind !== "checkpoint") return false;
  try {
    await runChecks(registry, (context) => checkCounted(context, statement));
    return true;
  } catch (error) {
    if (error instanceof VerificationError) return false;
    throw error;
  }
}

/** Of all statements from before a recovery, only those that the log keeps stay valid. A logged message is about a kept slot. */
function checkHistory(registry: Registry, statement: Statement, logHash: Hex): void {
  ensure(
    statement.kind !== "checkpoint" ||
      statement.registryVersion >= registry.recoveryVersion ||
      statement.checkpoint.logHash === logHash,
    "the statement precedes a recovery, and may be about a lost log",
  );
}

export async function verifyFalseLogHash(
  registry: Registry,
  { statement, assignment }: Decoded<typeof falseLogHashCodec>,
): Promise<Finding> {
  const { process, slot, logHash, culprits } = await runChecks(registry, (context) =>
    checkStatement(context, statement),
  );
  const entries = await runChecks(registry, (context) => checkAssignment(context, assignment));
  const entry = entries.find((entry) => entry.process === process && entry.slot === slot);
  ensure(entry, `the assignment has no entry for slot ${slot} of ${process}`);
  ensure(
    logHash !== undefined && logHash !== entry.logHash,
    "the assignment agrees with the statement",
  );
  checkHistory(registry, statement, entry.logHash);
  const cause = `signed log hash is ${logHash}, and the certified one is ${entry.logHash}`;
  return {
    process,
    slot,
    culprits,
    cause,
    revokesCheckpoint: await isCountedCheckpoint(registry, statement),
  };
}

/** An honest unit signs only for a slot that is certified or in a premise. */
export function checkFalseSlot(
  context: CheckContext,
  { denial, evidence }: Decoded<typeof falseSlotCodec>,
): Finding {
  const { statement, premises } = evidence;
  const { process, slot, culprits } = checkStatement(context, statement);
  checkPremises(context, statement, premises);
  ensure(
    statement.kind !== "checkpoint" && (statement.kind !== "answer" || slot > 0n),
    `a denial of slot ${slot} does not refute the statement`,
  );
  checkSlotDenial(context, denial, process, slot, encode(slotEvidenceCodec, evidence));
  return { process, slot, culprits, cause: `the log had no slot ${slot} when it was signed` };
}

/** With a `denial` of its origin, the statement is replayed like one that names none. */
export async function verifyFalseExecution(
  registry: Registry,
  { statement, premises, checkpoint, segment }: Decoded<typeof falseExecutionCodec>,
  options: ReplayOptions,
  denial?: Decoded<typeof denialCodec>,
): Promise<Finding> {
  const claim = await runChecks(registry, (context): Claim => {
    const signed = checkStatement(context, statement);
    if (!denial) return signed;
    const { parent: origin, ...unbound } = signed;
    ensure(origin && statement.kind !== "checkpoint", "the statement names no origin");
    const signers = statement.kind === "answer" ? [statement.answer] : statement.attestations;
    const signatures = signers.map(({ signature }) => signature);
    checkDenial(context, denial, signed.process, origin, signatures);
    return unbound;
  });
  await runChecks(registry, (context) => checkPremises(context, statement, premises));
  const { process, slot, culprits } = claim;
  const trustedCheckpoint =
    checkpoint && (await runChecks(registry, (context) => checkStart(context, claim, checkpoint)));
  const start = checkpoint?.checkpoint ?? claim.parent ?? null;
  const dependencies = checkpoint ? [{ parent: checkpoint.checkpoint, counted: checkpoint }] : [];
  // A timer can be older than its origin.
  const lastSlot = "message" in statement && start && start.slot > slot ? start.slot : slot;
  const replayed = await replaySegment(
    registry,
    segment,
    { process, start, dependencies, lastSlot, requiresProvenance: false },
    options,
  );
  checkHistory(registry, statement, replayed.process.position.logHash);
  const contradiction = await findContradiction(statement, claim, replayed);
  ensure(contradiction, "replay agrees with the statement");
  const cause = `replay contradicts the signed ${contradiction}`;
  return {
    process,
    slot,
    culprits,
    cause,
    trustedCheckpoint,
    revokesCheckpoint: await isCountedCheckpoint(registry, statement),
  };
}
