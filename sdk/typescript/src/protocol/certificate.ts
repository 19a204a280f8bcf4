/** Proofs that a quorum of storage nodes certified a record. */

import { ensureEqual } from "../errors.js";
import type { Hex } from "./bytes.js";
import { type Codec, type Decoded, defineList, defineStruct, u16, u32, u64, u8 } from "./codec.js";
import { defineHash, hashCodec, HashTag } from "./hash.js";
import { computePathRoot } from "./merkle.js";
import { type CheckContext, signaturesCodec } from "./signatures.js";

/** The variant tags of the records that proofs contain. */
export const RecordTag = { grant: 1, registry: 4 } as const;

export const blockMetadataCodec = defineStruct({
  lane: u16,
  height: u64,
  term: u64,
  time: u64,
  registryVersion: u64,
  membership: u32,
});
export const blockHeaderCodec = defineStruct({
  metadata: blockMetadataCodec,
  recordsRoot: hashCodec,
  shardDigests: defineList(defineStruct({ shard: u16, digest: hashCodec })),
});
export const voteCodec = defineStruct({
  lane: u16,
  term: u64,
  height: u64,
  root: hashCodec,
  membership: u32,
});
export const blockIdCodec = defineStruct({ lane: u16, height: u64, hash: hashCodec });
export type BlockId = Decoded<typeof blockIdCodec>;
const blockProofFields = {
  header: blockHeaderCodec,
  lanePath: defineList(hashCodec),
  vote: voteCodec,
  signatures: signaturesCodec,
};
export const blockProofCodec = defineStruct(blockProofFields);
export type BlockProof = Decoded<typeof blockProofCodec>;
export const recordProofCodec = defineStruct({
  recordCount: u16,
  recordIndex: u16,
  recordPath: defineList(hashCodec),
  ...blockProofFields,
});
export type RecordProof = Decoded<typeof recordProofCodec>;

export const hashBlockHeader = defineHash(HashTag.blockHeader, blockHeaderCodec);
export const hashVote = defineHash(HashTag.vote, voteCodec);

/** Returns the record hash function for the variant `recordTag`. */
export function defineRecordHash<T>(recordTag: number, codec: Codec<T>): (record: T) => Hex {
  const hashRecord = defineHash(
    HashTag.record,
    defineStruct<{ recordTag: number; record: T }>({ recordTag: u8, record: codec }),
  );
  return (record) => hashRecord({ recordTag, record });
}

export function checkRecordProof(
  context: CheckContext,
  proof: RecordProof,
  recordHash: Hex,
  lane: number,
): void {
  const recordsRoot = computePathRoot(
    recordHash,
    proof.recordIndex,
    proof.recordCount,
    proof.recordPath,
  );
  ensureEqual("proven records root", recordsRoot, proof.header.recordsRoot);
  ensureEqual("lane of the block", proof.header.metadata.lane, lane);
  checkBlockProof(context, proof);
}

/** Returns the id of the certified block. */
export function checkBlockProof(context: CheckContext, proof: BlockProof): BlockId {
  const { header, vote } = proof;
  const { lane, height } = header.metadata;
  const hash = hashBlockHeader(header);
  ensureEqual("lane of the vote", vote.lane, lane);
  const laneRoot = computePathRoot(hash, Number(height) - 1, Number(vote.height), proof.lanePath);
  ensureEqual("proven lane root", laneRoot, vote.root);
  const replicas = context.registry.getReplicaSet(lane, vote.membership);
  context.requireQuorum(
    "storage",
    proof.signatures,
    hashVote(vote),
    replicas,
    Math.floor(replicas.length / 2) + 1,
  );
  return { lane, height, hash };
}
