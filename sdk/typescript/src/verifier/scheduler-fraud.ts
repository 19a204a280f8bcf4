/** Fraud proofs against schedulers. */

import { ensure, ensureEqual } from "../errors.js";
import {
  assignmentCodec,
  checkAssignment,
  checkSlice,
  grantCodec,
  hashGrant,
  type ProposalSlice,
  sliceCodec,
} from "../protocol/assignment.js";
import { checkRecordProof, recordProofCodec } from "../protocol/certificate.js";
import { type Decoded, defineStruct } from "../protocol/codec.js";
import type { HashedEntry } from "../protocol/message.js";
import { type CheckContext, listSigners } from "../protocol/signatures.js";
import type { Finding } from "./fraud.js";

export const equivocationCodec = defineStruct({ first: sliceCodec, second: sliceCodec });
export const rebindingCodec = defineStruct({
  assignment: assignmentCodec,
  grant: grantCodec,
  grantProof: recordProofCodec,
  slice: sliceCodec,
});
export const conflictingAssignmentsCodec = defineStruct({
  first: assignmentCodec,
  second: assignmentCodec,
});

function findConflict(first: HashedEntry[], second: HashedEntry[]): Omit<Finding, "culprits"> {
  const getKey = ({ process, slot }: HashedEntry) => `${process}/${slot}`;
  const logHashes = new Map(first.map((entry) => [getKey(entry), entry.logHash]));
  const entry = second.find(
    (entry) => (logHashes.get(getKey(entry)) ?? entry.logHash) !== entry.logHash,
  );
  ensure(entry, "the proposals do not conflict");
  return {
    process: entry.process,
    slot: entry.slot,
    cause: "the slot is bound to two different log hashes",
  };
}

function haveSameGrant(
  { header: first }: ProposalSlice,
  { header: second }: ProposalSlice,
): boolean {
  return first.scheduler === second.scheduler && first.grant === second.grant;
}

export function checkEquivocation(
  context: CheckContext,
  { first, second }: Decoded<typeof equivocationCodec>,
): Finding {
  ensure(haveSameGrant(first, second), "the proposals have different schedulers or grants");
  const conflict = findConflict(
    checkSlice(context, first).entries,
    checkSlice(context, second).entries,
  );
  return { ...conflict, culprits: [first.header.scheduler] };
}

export function checkRebinding(
  context: CheckContext,
  { assignment, grant, grantProof, slice }: Decoded<typeof rebindingCodec>,
): Finding {
  const grantHash = hashGrant(grant);
  checkRecordProof(context, grantProof, grantHash, grant.lane);
  ensureEqual("grant of the proposal", slice.header.grant, grantHash);
  ensureEqual("scheduler of the proposal", slice.header.scheduler, grant.scheduler);
  const { lane, height } = assignment.proof.header.metadata;
  ensure(
    lane === grant.lane && height < grantProof.header.metadata.height,
    `the assignment does not precede the grant with epoch ${grant.epoch}`,
  );
  const conflict = findConflict(
    checkAssignment(context, assignment),
    checkSlice(context, slice).entries,
  );
  return { ...conflict, culprits: [grant.scheduler] };
}

export function checkConflictingAssignments(
  context: CheckContext,
  { first, second }: Decoded<typeof conflictingAssignmentsCodec>,
): Finding {
  const secondSigners = listSigners(second.proof.signatures);
  return {
    ...findConflict(checkAssignment(context, first), checkAssignment(context, second)),
    culprits: haveSameGrant(first.slice, second.slice) ? [first.slice.header.scheduler] : [],
    storageSigners: listSigners(first.proof.signatures).filter((signer) =>
      secondSigners.includes(signer),
    ),
  };
}
