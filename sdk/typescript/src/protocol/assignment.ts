/** Proposals, grants and assignments. */

import type { Hex } from "./bytes.js";
import { checkRecordProof, defineRecordHash, recordProofCodec, RecordTag } from "./certificate.js";
import {
  type Codec,
  type Decoded,
  defineHex,
  defineList,
  defineStruct,
  u16,
  u32,
  u64,
} from "./codec.js";
import { defineHash, hashCodec, HashTag, signatureCodec } from "./hash.js";
import { computeProvenRoot, definePruned, type Pruned } from "./merkle.js";
import { entryCodec, type HashedEntry, hashEntry } from "./message.js";
import type { CheckContext } from "./signatures.js";

export const grantCodec = defineStruct({
  lane: u16,
  epoch: u64,
  scheduler: u16,
  nonce: defineHex(16),
  shards: defineList(u16),
});
const unlinkedHeaderCodec = defineStruct({
  scheduler: u16,
  grant: hashCodec,
  sequence: u64,
  registryVersion: u64,
});
/** Starts a header that has a link, where one without has its scheduler. No node has this id. */
const LINKED_HEADER_TAG = 0xffff;
const proposalLinkCodec = defineHex(16);
/** `previous` is the link to the grant's preceding proposal, and null in format version 1. */
const proposalHeaderCodec: Codec<Decoded<typeof unlinkedHeaderCodec> & { previous: Hex | null }> = {
  read(reader) {
    const { offset } = reader;
    const previous = u16.read(reader) === LINKED_HEADER_TAG ? proposalLinkCodec.read(reader) : null;
    if (previous === null) reader.offset = offset;
    return { ...unlinkedHeaderCodec.read(reader), previous };
  },
  write(writer, header) {
    if (header.previous !== null) {
      u16.write(writer, LINKED_HEADER_TAG);
      proposalLinkCodec.write(writer, header.previous);
    }
    unlinkedHeaderCodec.write(writer, header);
  },
};
export const signedHeaderFields = { header: proposalHeaderCodec, signature: signatureCodec };
export const sliceCodec = defineStruct({
  ...signedHeaderFields,
  evidenceHash: hashCodec,
  entries: definePruned(entryCodec),
});
export const assignmentCodec = defineStruct({ slice: sliceCodec, proof: recordProofCodec });

export type ProposalSlice = Decoded<typeof sliceCodec>;
export type Assignment = Decoded<typeof assignmentCodec>;

export const hashGrant = defineRecordHash(RecordTag.grant, grantCodec);
const hashProposal = defineHash(
  HashTag.proposal,
  defineStruct({ header: proposalHeaderCodec, entryCount: u32, root: hashCodec }),
);
const hashProposalRecord = defineHash(
  HashTag.proposalRecord,
  defineStruct({ digest: hashCodec, signature: signatureCodec, evidenceHash: hashCodec }),
);

/** Checks that the scheduler signed `entries` at `positions`, and returns the proposal digest. */
export function checkProposalSignature(
  context: CheckContext,
  { header, signature }: Pick<ProposalSlice, "header" | "signature">,
  positions: Pruned<unknown>,
  entries: HashedEntry[],
): Hex {
  const root = computeProvenRoot(positions, (_, position) => entries[position]?.logHash);
  const digest = hashProposal({ header, entryCount: positions.leafCount, root });
  context.requireNodeSignature("scheduler", { signer: header.scheduler, signature }, digest);
  return digest;
}

export function checkSlice(
  context: CheckContext,
  slice: ProposalSlice,
): { entries: HashedEntry[]; recordHash: Hex } {
  const entries = slice.entries.items.map(({ value }) => hashEntry(value));
  const digest = checkProposalSignature(context, slice, slice.entries, entries);
  return { entries, recordHash: hashProposalRecord({ ...slice, digest }) };
}

/** Returns the entries whose slots the assignment proves. */
export function checkAssignment(
  context: CheckContext,
  { slice, proof }: Assignment,
): HashedEntry[] {
  const { entries, recordHash } = checkSlice(context, slice);
  checkRecordProof(context, proof, recordHash, proof.header.metadata.lane);
  return entries;
}
