/** Domain-separated SHA-256. */

import { sha256 } from "@noble/hashes/sha2.js";
import { encodeHex, type Hex } from "./bytes.js";
import { type Codec, defineHex, u8, Writer } from "./codec.js";

/** The first byte of each hash input. */
export const HashTag = {
  genesis: 0,
  merkleNode: 1,
  object: 2,
  spawn: 3,
  clientMessage: 4,
  delivery: 5,
  timer: 6,
  logStart: 7,
  logLink: 8,
  proposal: 9,
  proposalRecord: 10,
  evidence: 11,
  record: 12,
  shardDigest: 13,
  blockHeader: 14,
  vote: 15,
  attestation: 16,
  executionResultV1: 17,
  stateAnswer: 18,
  checkpoint: 20,
  administratorCommand: 22,
  executionResult: 32,
  dryRun: 38,
  origin: 34,
  originDenial: 35,
  feedPage: 36,
  slotDenial: 37,
  laneReport: 40,
  processList: 41,
  policyCommand: 80,
  moduleUpload: 81,
  policyConfirmation: 82,
  transferAcceptance: 83,
} as const;

export const hashCodec = defineHex(32);
export const publicKeyCodec = defineHex(32);
export const signatureCodec = defineHex(64);
export const processIdCodec = defineHex(24);
export const cascadeIdCodec = defineHex(16);

/** Shared by all hash functions, which are synchronous and do not nest. */
const scratchWriter = new Writer();

/** Returns the function `H(tag, value)`. */
export function defineHash<T>(tag: number, codec: Codec<T>): (value: T) => Hex {
  return (value) => {
    scratchWriter.length = 0;
    u8.write(scratchWriter, tag);
    codec.write(scratchWriter, value);
    return encodeHex(sha256(scratchWriter.getBytes()));
  };
}

/** Returns the hash of a module, fraud proof, query or state object. */
export function hashObject(bytes: Uint8Array): Hex {
  return encodeHex(sha256.create().update(Uint8Array.of(HashTag.object)).update(bytes).digest());
}
