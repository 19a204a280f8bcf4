/** Forged and damaged proof files, whose outcomes the Rust verifier has recorded. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { deflateSync, inflateSync } from "node:zlib";
import { UnavailableError, VerificationError } from "../../src/errors.js";
import { decodeHex } from "../../src/protocol/bytes.js";
import { decode, encode } from "../../src/protocol/codec.js";
import { parseGenesis } from "../../src/protocol/genesis.js";
import { proofFileCodec, verifyProofFile } from "../../src/verifier/proof-file.js";
import { assertSameVerdict, readJson } from "../support/fixtures.js";

interface Vectors {
  genesis: unknown;
  files: { name: string; file: string; genesis?: unknown; verdict?: object }[];
}

const readVectors = (name: string) => readJson(`docs/spec/vectors/${name}`);

const starts = readVectors("proof-files-starts.json") as Vectors;
for (const { name, file, verdict } of starts.files) {
  test(`signed start: ${name}`, async () => {
    const genesis = parseGenesis(JSON.stringify(starts.genesis));
    const verification = verifyProofFile(genesis, decodeHex(file));
    const expected = name.includes("without a verdict") ? UnavailableError : VerificationError;
    if (verdict) assertSameVerdict(await verification, verdict);
    else await assert.rejects(verification, expected);
  });
}

const logged = readVectors("proof-files-logged.json") as Vectors;
for (const { name, file, verdict } of logged.files) {
  test(`attestation from before a recovery: ${name}`, async () => {
    const genesis = parseGenesis(JSON.stringify(logged.genesis));
    const verification = verifyProofFile(genesis, decodeHex(file));
    if (verdict) assertSameVerdict(await verification, verdict);
    else await assert.rejects(verification, VerificationError);
  });
}

test("later convictions that the reader knows apply to the start of a file", async () => {
  const genesis = parseGenesis(JSON.stringify(starts.genesis));
  const file = decodeHex(
    starts.files.find(({ name }) => name === "rebuilt checkpoint")?.file ?? "",
  );
  const verdict = await verifyProofFile(genesis, file);
  assert(verdict.kind === "bundle" && verdict.trustedState);
  const { process, slot, signers } = verdict.trustedState;
  const verifyAfter = (culprits: number[], revokedSlot: bigint) => {
    const revokedCheckpoint = { process, slot: revokedSlot, requiresRecords: true };
    const conviction = { version: 100n, proof: "00".repeat(32), culprits, revokedCheckpoint };
    return verifyProofFile(genesis, file, { knownConvictions: [conviction] });
  };
  await assert.rejects(verifyAfter(signers, slot), /revoked the checkpoint at slot 30/);
  await assert.rejects(verifyAfter(signers, slot + 1n), UnavailableError);
  assert.equal((await verifyAfter(signers.slice(1), slot + 1n)).kind, "bundle");
});

test("a known conviction applies to a file whose history has another record at its version", async () => {
  const genesis = parseGenesis(JSON.stringify(starts.genesis));
  const file = decodeHex(
    starts.files.find(({ name }) => name === "rebuilt checkpoint")?.file ?? "",
  );
  const verdict = await verifyProofFile(genesis, file);
  assert(verdict.kind === "bundle" && verdict.trustedState);
  assert(decode(proofFileCodec, file).registryUpdate?.records.length);
  const { process, slot, signers: culprits } = verdict.trustedState;
  const revokedCheckpoint = { process, slot, requiresRecords: true };
  const conviction = { version: 1n, proof: "ab".repeat(32), culprits, revokedCheckpoint };
  await assert.rejects(
    verifyProofFile(genesis, file, { knownConvictions: [conviction] }),
    /revoked the checkpoint at slot 30/,
  );
});

function mutateSegment(bytes: Uint8Array, offset: number, byte: number): Uint8Array {
  const file = decode(proofFileCodec, bytes);
  const proof = file.proof.kind === "fraud_proof" ? file.proof.fraud : file.proof;
  const holder = proof.kind === "false_origin" ? proof.execution : proof;
  assert("segment" in holder && "data" in holder.segment);
  holder.segment.data = deflateSync(
    inflateSync(holder.segment.data).fill(byte, offset, offset + 1),
  );
  return encode(proofFileCodec, file);
}

const { files } = readVectors("mutated-files.json") as {
  files: { source: string; name: string; mutations: string[] }[];
};
for (const { source, name, mutations } of files) {
  test(`mutations of ${source}: ${name}`, async () => {
    const vectors = readVectors(source) as Vectors;
    const vector = vectors.files.find((candidate) => candidate.name === name);
    assert(vector?.verdict);
    const genesis = parseGenesis(JSON.stringify(vector.genesis ?? vectors.genesis));
    for (const mutation of mutations) {
      const [layer, offsetText, byteText, outcome] = mutation.split(" ");
      const [bytes, offset, byte] = [decodeHex(vector.file), Number(offsetText), Number(byteText)];
      const mutated =
        layer === "file"
          ? bytes.fill(byte, offset, offset + 1)
          : mutateSegment(bytes, offset, byte);
      const result: unknown = await verifyProofFile(genesis, mutated).catch(
        (error: unknown) => error,
      );
      const description = `${mutation}: ${result instanceof Error ? String(result) : "accepted"}`;
      assert.equal(result instanceof VerificationError, outcome === "refused", description);
      assert.equal(
        result instanceof Error,
        outcome === "refused" || outcome === "inconclusive",
        description,
      );
      if (outcome === "unchanged")
        assertSameVerdict(result as Awaited<ReturnType<typeof verifyProofFile>>, vector.verdict);
    }
  });
}
