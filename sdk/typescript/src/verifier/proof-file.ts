/** Proof files, which verify offline against a genesis. */

import { ensure, ensureAtMost, ensureEqual } from "../errors.js";
import { parseOptions } from "../options.js";
import { assignmentCodec, checkAssignment } from "../protocol/assignment.js";
import { decodeText } from "../protocol/bytes.js";
import {
  decode,
  type Decoded,
  defineHex,
  defineOption,
  defineStruct,
  defineUnion,
  u8,
} from "../protocol/codec.js";
import type { Genesis } from "../protocol/genesis.js";
import { hashCodec } from "../protocol/hash.js";
import type { HashedEntry } from "../protocol/message.js";
import { Registry, registryUpdateCodec } from "../protocol/registry.js";
import { runChecks } from "../protocol/signatures.js";
import { queryAnswerCodec, type VerifiedAnswer, verifyAnswer } from "./answer.js";
import {
  buildLastEvidence,
  bundleCodec,
  type LogPosition,
  replayBundle,
  type VerifiedState,
} from "./bundle.js";
import { cascadeBundleCodec, type ReplayedCascade, verifyCascadeBundle } from "./cascade-bundle.js";
import type { Evidence } from "./evidence.js";
import { fraudProofCodec, type VerifiedFraud, verifyFraudProof } from "./fraud.js";
import { type RefutedMessages, verifyRefutations } from "./refutations.js";
import { REPLAY_OPTIONS, type ReplayOptions } from "./replay.js";

export const MAX_FILE_BYTES = 2_000_000_000;
const MAGIC = "VERACTPF";
const FILE_VERSION = 1;

export const proofFileCodec = defineStruct({
  magic: defineHex(MAGIC.length),
  version: u8,
  networkId: hashCodec,
  registryUpdate: defineOption(registryUpdateCodec),
  proof: defineUnion({
    assignment: assignmentCodec,
    bundle: bundleCodec,
    fraud_proof: defineStruct({ fraud: fraudProofCodec }),
    cascade: cascadeBundleCodec,
    answer: queryAnswerCodec,
  }),
});

type Finding =
  | { kind: "assignment"; entries: HashedEntry[]; positions: LogPosition[] }
  | ({ kind: "bundle"; evidence: Evidence; positions: LogPosition[] } & VerifiedState &
      RefutedMessages)
  | ({ kind: "cascade"; evidence: Evidence; positions: LogPosition[] } & ReplayedCascade &
      RefutedMessages)
  | ({ kind: "answer"; positions: LogPosition[] } & VerifiedAnswer)
  | ({ kind: "fraud_proof" } & VerifiedFraud);

/**
 * How a file relates to the network's current history. `unchecked` does not cover later restores.
 * After a recovery its content is `kept` or `lost`, or else only known to be of an `ended` history.
 */
export type FileHistory = "unchecked" | "current" | "kept" | "lost" | "ended";

export type Verdict = Finding & {
  /** Indexed by node id. It includes the nodes that were added after genesis. */
  nodeNames: string[];
  /** That of the file's registry. */
  recoveryEpoch: bigint;
  history: FileHistory;
};

/** Returns the unverified proof in `file`, and `registry` with the file's update applied. */
export async function openProofFile(registry: Registry, file: Uint8Array) {
  ensureAtMost("file size in bytes", file.length, MAX_FILE_BYTES);
  ensure(
    decodeText(file.subarray(0, MAGIC.length)) === MAGIC,
    "the file is not a Veract proof file",
  );
  ensure(file.length > MAGIC.length, `the file ends after ${file.length} bytes`);
  ensureEqual("proof file version", file[MAGIC.length] ?? 0, FILE_VERSION);
  const { networkId, registryUpdate, proof } = decode(proofFileCodec, file);
  ensureEqual("network id of the file", networkId, registry.networkId);
  return {
    proof,
    registry: registryUpdate ? await registry.applyUpdate(registryUpdate) : registry,
  };
}

/**
 * Verifies an assignment, an answer, a bundle of a state or a cascade, or a fraud proof, with no network access.
 * So the verdict does not cover later restores; `verifyProofFileOnline` does.
 *
 * @throws VerificationError if the file is invalid. Any other error is not a verdict.
 */
export async function verifyProofFile(
  genesis: Genesis,
  file: Uint8Array,
  options: ReplayOptions = {},
): Promise<Verdict> {
  options = parseOptions(options, REPLAY_OPTIONS);
  const { proof, registry } = await openProofFile(new Registry(genesis), file);
  const nodeNames = registry.nodes.map(({ name }) => name);
  const finding = await verifyProof(registry, proof, options);
  return { ...finding, nodeNames, recoveryEpoch: registry.recoveryEpoch, history: "unchecked" };
}

async function verifyProof(
  registry: Registry,
  proof: Decoded<typeof proofFileCodec>["proof"],
  options: ReplayOptions,
): Promise<Finding> {
  switch (proof.kind) {
    case "assignment": {
      const entries = await runChecks(registry, (context) => checkAssignment(context, proof));
      return { kind: proof.kind, entries, positions: entries };
    }
    case "bundle": {
      const { state, segment } = await replayBundle(registry, proof, options);
      const refuted = await verifyRefutations(registry, segment, state.slot, options);
      const evidence = buildLastEvidence(segment);
      return { kind: proof.kind, ...state, ...refuted, evidence, positions: [state.result] };
    }
    case "cascade":
      return { kind: proof.kind, ...(await verifyCascadeBundle(registry, proof, options)) };
    case "answer": {
      const answer = await verifyAnswer(registry, proof, options);
      return { kind: proof.kind, ...answer, positions: [answer] };
    }
    case "fraud_proof":
      return { kind: proof.kind, ...(await verifyFraudProof(registry, proof.fraud, options)) };
  }
}
