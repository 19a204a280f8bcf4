/** Proof files, which verify offline against a genesis. */

import { ensure, ensureAtMost, ensureEqual } from "../errors.js";
import { assignmentCodec, checkAssignment } from "../protocol/assignment.js";
import { decodeText } from "../protocol/bytes.js";
import {
  decode,
  type Decoded,
  defineHex,
  defineOption,
  defineStruct,
  defineUnion,
  u8,
} from "../protocol/codec.js";
import type { Genesis } from "../protocol/genesis.js";
import { hashCodec } from "../protocol/hash.js";
import type { HashedEntry } from "../protocol/message.js";
import { Registry, registryUpdateCodec } from "../protocol/registry.js";
import { runChecks } from "../protocol/signatures.js";
import { bundleCodec, type VerifiedState, verifyBundle } from "./bundle.js";
import { cascadeBundleCodec, type ReplayedCascade, verifyCascadeBundle } from "./cascade-bundle.js";
import type { Evidence } from "./evidence.js";
import { fraudProofCodec, type VerifiedFraud, verifyFraudProof } from "./fraud.js";
import type { ReplayOptions } from "./replay.js";

export const MAX_FILE_BYTES = 2_000_000_000;
const MAGIC = "VERACTPF";
const FILE_VERSION = 1;

export const proofFileCodec = defineStruct({
  magic: defineHex(MAGIC.length),
  version: u8,
  networkId: hashCodec,
  registryUpdate: defineOption(registryUpdateCodec),
  proof: defineUnion({
    assignment: assignmentCodec,
    bundle: bundleCodec,
    fraud_proof: defineStruct({ fraud: fraudProofCodec }),
    cascade: cascadeBundleCodec,
  }),
});

type Finding =
  | { kind: "assignment"; entries: HashedEntry[] }
  | ({ kind: "bundle"; evidence: Evidence } & VerifiedState)
  | ({ kind: "cascade"; evidence: Evidence } & ReplayedCascade)
  | ({ kind: "fraud_proof" } & VerifiedFraud);

/** `nodeNames` is indexed by node id, and includes the nodes that were added after genesis. */
export type Verdict = Finding & { nodeNames: string[] };

/** Returns the unverified proof in `file`, and `registry` with the file's update applied. */
export async function openProofFile(registry: Registry, file: Uint8Array) {
  ensureAtMost("file size in bytes", file.length, MAX_FILE_BYTES);
  ensure(
    decodeText(file.subarray(0, MAGIC.length)) === MAGIC,
    "the file is not a Veract proof file",
  );
  ensure(file.length > MAGIC.length, `the file ends after ${file.length} bytes`);
  ensureEqual("proof file version", file[MAGIC.length] ?? 0, FILE_VERSION);
  const { networkId, registryUpdate, proof } = decode(proofFileCodec, file);
  ensureEqual("network id of the file", networkId, registry.networkId);
  return {
    proof,
    registry: registryUpdate ? await registry.applyUpdate(registryUpdate) : registry,
  };
}

/**
 * Verifies an assignment, a bundle of a state or a cascade, or a fraud proof, with no network access.
 *
 * @throws VerificationError if the file is invalid. Any other error is not a verdict.
 */
export async function verifyProofFile(
  genesis: Genesis,
  file: Uint8Array,
  options: ReplayOptions = {},
): Promise<Verdict> {
  const { proof, registry } = await openProofFile(new Registry(genesis), file);
  const nodeNames = registry.nodes.map(({ name }) => name);
  return { ...(await verifyProof(registry, proof, options)), nodeNames };
}

async function verifyProof(
  registry: Registry,
  proof: Decoded<typeof proofFileCodec>["proof"],
  options: ReplayOptions,
): Promise<Finding> {
  switch (proof.kind) {
    case "assignment":
      return {
        kind: proof.kind,
        entries: await runChecks(registry, (context) => checkAssignment(context, proof)),
      };
    case "bundle":
      return { kind: proof.kind, ...(await verifyBundle(registry, proof, options)) };
    case "cascade":
      return { kind: proof.kind, ...(await verifyCascadeBundle(registry, proof, options)) };
    case "fraud_proof":
      return { kind: proof.kind, ...(await verifyFraudProof(registry, proof.fraud, options)) };
  }
}
