import assert from "node:assert/strict";
import { test } from "node:test";
import {
  computeNetworkId,
  CONTROL_LANE,
  decodeHex,
  encodeHex,
  type Hex,
  InvalidInputError,
  parseGenesis,
  SecretKey,
  VerificationError,
} from "@veract/sdk";
import {
  checkSlice,
  grantCodec,
  signedHeaderFields,
  sliceCodec,
} from "../../src/protocol/assignment.js";
import {
  blockHeaderCodec,
  blockMetadataCodec,
  hashBlockHeader,
  hashVote,
  laneHeadCodec,
  voteCodec,
} from "../../src/protocol/certificate.js";
import {
  bool,
  bytes,
  type Codec,
  decode,
  type Decoded,
  defineList,
  defineStruct,
  defineUnion,
  encode,
  u16,
  u64,
} from "../../src/protocol/codec.js";
import { decodeGenesis, genesisCodec } from "../../src/protocol/genesis.js";
import { defineHash, hashCodec, HashTag } from "../../src/protocol/hash.js";
import { isSignatureValid } from "../../src/protocol/keys.js";
import { evidenceCodec } from "../../src/protocol/log-page.js";
import { computeProvenRoot, type Pruned } from "../../src/protocol/merkle.js";
import {
  entryCodec,
  getShard,
  hashEntry,
  hashMessage,
  messageCodec,
} from "../../src/protocol/message.js";
import { Registry, registryRecordCodec } from "../../src/protocol/registry.js";
import { type CheckContext, runChecks } from "../../src/protocol/signatures.js";
import {
  checkAttestation,
  checkpointCodec,
  countedCheckpointCodec,
  defineAttested,
  defineSigned,
  executionResultCodec,
  executionResultV1Codec,
  hashCheckpoint,
  hashExecutionResult,
  hashExecutionResultV1,
  hashStateAnswer,
  stateAnswerCodec,
} from "../../src/protocol/statements.js";
import { readJson } from "../support/fixtures.js";

const vectors = readJson("docs/spec/vectors/protocol.json") as {
  genesis: object;
  network_id: Hex;
  client_seed: Hex;
  signatures: { name: string; digest: Hex; public_key: Hex; signature: Hex; valid: boolean }[];
  values: { type: string; encoding: Hex; hash: Hex }[];
  merkle: { leaves: Hex[]; indexes: number[]; proof: Hex[]; root: Hex }[];
  placement: {
    genesis: Hex;
    steps: { record: Hex; placement: { committees: string; replica_sets: string[] } }[];
  }[];
};
const registry = new Registry(parseGenesis(JSON.stringify(vectors.genesis)));

// No proof contains a whole block, so the package does not define these formats.
const recordCodec = defineUnion({
  proposal: defineStruct({
    ...signedHeaderFields,
    entries: defineList(entryCodec),
    evidence: evidenceCodec,
  }),
  grant: grantCodec,
  cursor: defineSigned(defineStruct({ lane: u16, isFull: bool, data: bytes })),
  checkpoint: countedCheckpointCodec,
  registry: registryRecordCodec,
  blob: defineStruct({ bytes }),
  head: laneHeadCodec,
  generation: defineStruct({
    number: u64,
    leaders: defineList(defineStruct({ node: u16, incarnation: u64 })),
  }),
});
const blockCodec = defineStruct({ metadata: blockMetadataCodec, records: defineList(recordCodec) });

function buildFullTree<T>(values: T[]): Pruned<T> {
  return {
    leafCount: values.length,
    items: values.map((value, index) => ({ index, value })),
    proof: [],
  };
}

function hashRecord(record: Decoded<typeof recordCodec>, context: CheckContext): Hex {
  if (record.kind !== "proposal") return defineHash(HashTag.record, recordCodec)(record);
  const evidenceHash = defineHash(HashTag.evidence, evidenceCodec)(record.evidence);
  return checkSlice(context, { ...record, evidenceHash, entries: buildFullTree(record.entries) })
    .recordHash;
}

function hashBlock({ metadata, records }: Decoded<typeof blockCodec>, context: CheckContext): Hex {
  const entries = records.flatMap((record) =>
    record.kind === "proposal" ? record.entries.map(hashEntry) : [],
  );
  const shards = [...new Set(entries.map(({ process }) => getShard(process)))].sort(
    (first, second) => first - second,
  );
  const shardDigests = shards.map((shard) => {
    const logHashes = entries
      .filter(({ process }) => getShard(process) === shard)
      .map(({ logHash }) => logHash);
    return { shard, digest: defineHash(HashTag.shardDigest, defineList(hashCodec))(logHashes) };
  });
  const recordsRoot = computeProvenRoot(buildFullTree(records), (record) =>
    hashRecord(record, context),
  );
  return hashBlockHeader({ metadata, recordsRoot, shardDigests });
}

function defineRoundTrip<T>(codec: Codec<T>, hashValue: (value: T, context: CheckContext) => Hex) {
  return (encoding: Hex, context: CheckContext) => {
    const value = decode(codec, decodeHex(encoding));
    return { encoding: encodeHex(encode(codec, value)), hash: hashValue(value, context) };
  };
}

const ROUND_TRIPS: Partial<Record<string, ReturnType<typeof defineRoundTrip>>> = {
  Genesis: defineRoundTrip(genesisCodec, computeNetworkId),
  Entry: defineRoundTrip(entryCodec, (entry) => hashEntry(entry).logHash),
  ProposalSlice: defineRoundTrip(
    sliceCodec,
    (slice, context) => checkSlice(context, slice).recordHash,
  ),
  BlockHeader: defineRoundTrip(blockHeaderCodec, hashBlockHeader),
  Block: defineRoundTrip(blockCodec, hashBlock),
  Vote: defineRoundTrip(voteCodec, hashVote),
  ExecutionResultV1: defineRoundTrip(executionResultV1Codec, hashExecutionResultV1),
  ExecutionResult: defineRoundTrip(executionResultCodec, hashExecutionResult),
  StateAnswer: defineRoundTrip(stateAnswerCodec, hashStateAnswer),
  Checkpoint: defineRoundTrip(checkpointCodec, hashCheckpoint),
  Message: defineRoundTrip(messageCodec, hashMessage),
  Record: defineRoundTrip(recordCodec, hashRecord),
  "Attested<Message>": defineRoundTrip(defineAttested(messageCodec), (attested, context) =>
    checkAttestation(context, attested, hashMessage),
  ),
};

test("the genesis has the expected network id", () => {
  assert.equal(registry.networkId, vectors.network_id);
});

test("a malformed genesis file is invalid input", () => {
  for (const content of [
    "",
    "version = ",
    "{}",
    JSON.stringify({ ...vectors.genesis, administrator: "00" }),
    JSON.stringify({ ...vectors.genesis, version: 257 }),
  ]) {
    assert.throws(() => parseGenesis(content), InvalidInputError);
  }
});

for (const [index, { type, ...expected }] of vectors.values.entries()) {
  test(`value ${index} (${type}) has the expected encoding and hash`, async () => {
    assert.deepEqual(
      await runChecks(registry, (context) => ROUND_TRIPS[type]?.(expected.encoding, context)),
      expected,
    );
  });
}

for (const { name, digest, public_key, signature, valid } of vectors.signatures) {
  test(`signature: ${name}`, async () => {
    assert.equal(await isSignatureValid(registry.networkId, public_key, digest, signature), valid);
  });
}

test("signing gives the same bytes with and without WebCrypto", async (context) => {
  const ordinary = vectors.signatures.find(({ name }) => name === "ordinary");
  assert(ordinary);
  const signDigest = () =>
    SecretKey.fromSeed(vectors.client_seed).signDigest(registry.networkId, ordinary.digest);
  assert.equal(await signDigest(), ordinary.signature);
  context.mock.method(crypto.subtle, "importKey", () => Promise.reject(new Error("unsupported")));
  assert.equal(await signDigest(), ordinary.signature);
});

test("a Merkle proof gives the root, and must be consumed exactly", () => {
  for (const { leaves, indexes, proof, root } of vectors.merkle) {
    const items = buildFullTree(leaves).items.filter(({ index }) => indexes.includes(index));
    const computeRoot = (proof: Hex[]) =>
      computeProvenRoot({ leafCount: leaves.length, items, proof }, (leaf) => leaf);
    assert.equal(computeRoot(proof), root);
    assert.throws(() => computeRoot([...proof, root]), VerificationError);
    if (proof.length > 0) assert.throws(() => computeRoot(proof.slice(1)), VerificationError);
  }
});

for (const [index, { genesis, steps }] of vectors.placement.entries()) {
  test(`placement ${index} has the expected committees and replica sets`, async () => {
    const registry = new Registry(decodeGenesis(decodeHex(genesis)));
    for (const { record, placement } of steps) {
      await runChecks(registry, (context) =>
        registry.applyRecord(context, decode(registryRecordCodec, decodeHex(record))),
      );
      const { shardCount, laneCount } = registry.parameters;
      const committees = Array.from({ length: shardCount }, (_, shard) =>
        registry.getCommittee(shard).join(" "),
      );
      assert.equal(committees.join(", "), placement.committees);
      for (const [laneIndex, text] of placement.replica_sets.entries()) {
        const lane = laneIndex === laneCount ? CONTROL_LANE : laneIndex;
        const sets = text.split(", ");
        assert.deepEqual(
          sets.map((_, membership) => registry.getReplicaSet(lane, membership).join(" ")),
          sets,
        );
        assert.throws(() => registry.getReplicaSet(lane, sets.length), VerificationError);
      }
    }
  });
}
