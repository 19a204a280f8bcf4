/** Fraud proofs of all kinds. */

import type { Hex } from "../protocol/bytes.js";
import { type Decoded, defineUnion } from "../protocol/codec.js";
import type { Registry } from "../protocol/registry.js";
import { runChecks } from "../protocol/signatures.js";
import {
  checkFalseSlot,
  falseExecutionCodec,
  falseLogHashCodec,
  falseOriginCodec,
  falseSlotCodec,
  verifyFalseExecution,
  verifyFalseLogHash,
} from "./compute-fraud.js";
import type { ReplayOptions } from "./replay.js";
import {
  checkConflictingAssignments,
  checkEquivocation,
  checkRebinding,
  conflictingAssignmentsCodec,
  equivocationCodec,
  rebindingCodec,
} from "./scheduler-fraud.js";

export const fraudProofCodec = defineUnion({
  equivocation: equivocationCodec,
  rebinding: rebindingCodec,
  conflicting_assignments: conflictingAssignmentsCodec,
  false_log_hash: falseLogHashCodec,
  false_execution: falseExecutionCodec,
  false_origin: falseOriginCodec,
  false_slot: falseSlotCodec,
});
type FraudProof = Decoded<typeof fraudProofCodec>;

/** What a fraud proof establishes. */
export interface Finding {
  process: Hex;
  slot: bigint;
  /** Node ids. */
  culprits: number[];
  cause: string;
  /** The storage nodes that signed both of two conflicting certificates. */
  storageSigners?: number[];
  /** The slot of a checkpoint that the finding relies on. */
  trustedCheckpoint?: bigint | null;
  revokesCheckpoint?: boolean;
}

export type VerifiedFraud = Required<Finding> & { fraud: FraudProof["kind"] };

function findFraud(
  registry: Registry,
  proof: FraudProof,
  options: ReplayOptions,
): Promise<Finding> {
  switch (proof.kind) {
    case "equivocation":
      return runChecks(registry, (context) => checkEquivocation(context, proof));
    case "rebinding":
      return runChecks(registry, (context) => checkRebinding(context, proof));
    case "conflicting_assignments":
      return runChecks(registry, (context) => checkConflictingAssignments(context, proof));
    case "false_log_hash":
      return verifyFalseLogHash(registry, proof);
    case "false_execution":
      return verifyFalseExecution(registry, proof, options);
    case "false_origin":
      return verifyFalseExecution(registry, proof.execution, options, proof.denial);
    case "false_slot":
      return runChecks(registry, (context) => checkFalseSlot(context, proof));
  }
}

export async function verifyFraudProof(
  registry: Registry,
  proof: FraudProof,
  options: ReplayOptions,
): Promise<VerifiedFraud> {
  const finding = await findFraud(registry, proof, options);
  return {
    fraud: proof.kind,
    storageSigners: [],
    trustedCheckpoint: null,
    revokesCheckpoint: false,
    ...finding,
  };
}
