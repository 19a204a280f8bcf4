/** Files with refuted messages, whose verdicts the Rust verifier has recorded. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { VerificationError } from "../../src/errors.js";
import { decodeHex } from "../../src/protocol/bytes.js";
import { parseGenesis } from "../../src/protocol/genesis.js";
import { verifyProofFile } from "../../src/verifier/proof-file.js";
import { convertRefutedMessage, readJson } from "../support/fixtures.js";

const vectors = readJson("docs/spec/vectors/proof-files-refutations.json") as {
  genesis: unknown;
  files: {
    name: string;
    file: string;
    verdict?: { refuted_messages?: object[]; disputed_slots?: number[] };
  }[];
};

for (const { name, file, verdict: expected } of vectors.files) {
  test(name, async () => {
    const genesis = parseGenesis(JSON.stringify(vectors.genesis));
    const verification = verifyProofFile(genesis, decodeHex(file));
    if (!expected) return assert.rejects(verification, VerificationError);
    const verdict = await verification;
    assert(verdict.kind === "bundle" || verdict.kind === "cascade");
    const messages = verdict.refutedMessages.map(convertRefutedMessage);
    assert.deepEqual(messages, expected.refuted_messages ?? []);
    assert.deepEqual(verdict.disputedSlots.map(Number), expected.disputed_slots ?? []);
  });
}
