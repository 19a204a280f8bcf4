/** Proofs that a quorum of storage nodes certified a record. */

import { ensure, ensureEqual } from "../errors.js";
import type { Hex } from "./bytes.js";
import { type Codec, type Decoded, defineList, defineStruct, u16, u32, u64, u8 } from "./codec.js";
import { defineHash, hashCodec, HashTag } from "./hash.js";
import { computePathRoot } from "./merkle.js";
import { CONTROL_LANE, CUT_LANE } from "./placement.js";
import { type CheckContext, signaturesCodec } from "./signatures.js";

/** The variant tags of the records that proofs contain. */
export const RecordTag = { grant: 1, checkpoint: 3, registry: 4, head: 6 } as const;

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
export const laneHeadCodec = defineStruct({ lane: u16, height: u64, root: hashCodec });
type LaneHead = Decoded<typeof laneHeadCodec>;
type BlockHeader = Decoded<typeof blockHeaderCodec>;

const recordLocationCodec = defineStruct({
  recordCount: u16,
  recordIndex: u16,
  recordPath: defineList(hashCodec),
  header: blockHeaderCodec,
});
const cutPathCodec = defineStruct({
  head: laneHeadCodec,
  location: recordLocationCodec,
  path: defineList(hashCodec),
});
const votesCodec = defineStruct({
  lanePath: defineList(hashCodec),
  vote: voteCodec,
  signatures: signaturesCodec,
});
type LaneProof = Decoded<typeof votesCodec> & {
  /** Present exactly if the votes are for the lane of cuts. */
  cut: Decoded<typeof cutPathCodec> | null;
};

/** The fields of `prefix`, then those of a lane proof. */
function defineWithLaneProof<T extends object>(prefix: Codec<T>): Codec<T & LaneProof> {
  return {
    read(reader) {
      const fields = { ...prefix.read(reader), ...votesCodec.read(reader) };
      return { ...fields, cut: fields.vote.lane === CUT_LANE ? cutPathCodec.read(reader) : null };
    },
    write(writer, value) {
      prefix.write(writer, value);
      votesCodec.write(writer, value);
      if (value.cut) cutPathCodec.write(writer, value.cut);
    },
  };
}

export const blockProofCodec = defineWithLaneProof(defineStruct({ header: blockHeaderCodec }));
export type BlockProof = Decoded<typeof blockProofCodec>;
export const recordProofCodec = defineWithLaneProof(recordLocationCodec);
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

const hashHeadRecord = defineRecordHash(RecordTag.head, laneHeadCodec);

function checkRecordLocation(location: Decoded<typeof recordLocationCodec>, recordHash: Hex): void {
  const { recordIndex, recordCount, recordPath, header } = location;
  const recordsRoot = computePathRoot(recordHash, recordIndex, recordCount, recordPath);
  ensureEqual("proven records root", recordsRoot, header.recordsRoot);
}

/** Checks that `path` links the block with `header` to `head`, and returns the block's hash. */
function checkBlockPath(header: BlockHeader, path: Hex[], head: LaneHead): Hex {
  const hash = hashBlockHeader(header);
  const root = computePathRoot(hash, Number(header.metadata.height) - 1, Number(head.height), path);
  ensureEqual(`proven root of lane ${head.lane}`, root, head.root);
  return hash;
}

/** The low bits of a term count the elections within its recovery epoch. */
const ELECTION_BIT_COUNT = 30n;

/** Returns the certified prefix of a lane. */
function checkLaneCertificate(
  context: CheckContext,
  { vote, signatures, cut }: LaneProof,
): LaneHead {
  ensureEqual("presence of a cut path", Boolean(cut), vote.lane === CUT_LANE);
  if (cut) {
    checkRecordLocation(cut.location, hashHeadRecord(cut.head));
    checkBlockPath(cut.location.header, cut.path, vote);
  }
  const [epoch, knownEpoch] = [vote.term >> ELECTION_BIT_COUNT, context.registry.recoveryEpoch];
  ensure(
    epoch >= knownEpoch,
    `the certificate precedes the recovery of epoch ${knownEpoch}, which may have lost its blocks`,
  );
  // The control lane's later certificates also prove the records before a recovery.
  ensure(
    epoch === knownEpoch || vote.lane === CONTROL_LANE,
    `the certificate follows the recovery of epoch ${epoch}, which the registry lacks`,
  );
  const replicas = context.registry.getReplicaSet(vote.lane, vote.membership);
  context.requireQuorum(
    "storage",
    signatures,
    hashVote(vote),
    replicas,
    Math.floor(replicas.length / 2) + 1,
  );
  return cut?.head ?? vote;
}

export function checkRecordProof(
  context: CheckContext,
  proof: RecordProof,
  recordHash: Hex,
  lane: number,
): void {
  checkRecordLocation(proof, recordHash);
  ensureEqual("lane of the block", proof.header.metadata.lane, lane);
  checkBlockProof(context, proof);
}

/** Returns the id of the certified block. */
export function checkBlockProof(context: CheckContext, proof: BlockProof): BlockId {
  const { lane, height } = proof.header.metadata;
  const head = checkLaneCertificate(context, proof);
  ensureEqual("lane of the certificate", head.lane, lane);
  return { lane, height, hash: checkBlockPath(proof.header, proof.lanePath, head) };
}
