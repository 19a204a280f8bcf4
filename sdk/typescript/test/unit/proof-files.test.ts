import assert from "node:assert/strict";
import { test } from "node:test";
import {
  decodeHex,
  parseGenesis,
  ResourceError,
  VerificationError,
  verifyProofFile,
} from "@veract/sdk";
import { ALTERATIONS } from "../support/alterations.js";
import {
  assertSameVerdict,
  fileVectorGenesis as genesis,
  fileVectors,
  getFileVector,
} from "../support/fixtures.js";

const bundle = getFileVector("bundle from the empty state");

for (const { name, file, verdict, genesis: ownGenesis } of fileVectors.files) {
  test(`vector: ${name}`, async () => {
    const network = ownGenesis ? parseGenesis(JSON.stringify(ownGenesis)) : genesis;
    const verification = verifyProofFile(network, decodeHex(file));
    if (verdict) assertSameVerdict(await verification, verdict);
    else await assert.rejects(verification, VerificationError);
  });
}

for (const [name, alterBundle] of Object.entries(ALTERATIONS)) {
  test(`an altered bundle is refused: ${name}`, async () => {
    await assert.rejects(verifyProofFile(genesis, alterBundle(bundle)), VerificationError);
  });
}

test("every truncation of a file is refused", async () => {
  for (const file of ["assignment", "assignment under a cut"].map(getFileVector)) {
    for (let length = 0; length < file.length; length++) {
      await assert.rejects(verifyProofFile(genesis, file.subarray(0, length)), VerificationError);
    }
  }
});

test("an exhausted fuel budget is not a verdict", async () => {
  await assert.rejects(verifyProofFile(genesis, bundle, { maxFuel: 1n }), ResourceError);
});
