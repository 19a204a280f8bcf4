/** Files with refuted messages, whose verdicts the Rust verifier has recorded. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { VerificationError } from "../../src/errors.js";
import { decodeHex } from "../../src/protocol/bytes.js";
import { parseGenesis } from "../../src/protocol/genesis.js";
import { verifyProofFile } from "../../src/verifier/proof-file.js";
import { convertRefutedMessage, readJson } from "../support/fixtures.js";

interface Vectors {
  genesis: unknown;
  files: {
    name: string;
    file: string;
    verdict?: { refuted_messages?: object[]; disputed_slots?: number[] };
  }[];
}

const files = ["refutations", "disputes", "copies"].flatMap((topic) => {
  const vectors = readJson(`docs/spec/vectors/proof-files-${topic}.json`) as Vectors;
  const genesis = parseGenesis(JSON.stringify(vectors.genesis));
  return vectors.files.map((file) => ({ ...file, genesis }));
});

for (const { name, file, genesis, verdict: expected } of files) {
  test(name, async () => {
    const verification = verifyProofFile(genesis, decodeHex(file));
    if (!expected) return assert.rejects(verification, VerificationError);
    const verdict = await verification;
    assert(verdict.kind === "bundle" || verdict.kind === "cascade");
    const messages = verdict.refutedMessages.map(convertRefutedMessage);
    assert.deepEqual(messages, expected.refuted_messages ?? []);
    assert.deepEqual(verdict.disputedSlots.map(Number), expected.disputed_slots ?? []);
  });
}
