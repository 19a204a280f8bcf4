/** Collects the signatures that synchronous checks require, and verifies them concurrently. */

import { ensure, StaleAnswerError } from "../errors.js";
import type { Hex } from "./bytes.js";
import { type Decoded, defineList, defineStruct, u16 } from "./codec.js";
import type { Role } from "./genesis.js";
import { signatureCodec } from "./hash.js";
import { isSignatureValid } from "./keys.js";
import { isStrictlyAscending } from "./merkle.js";
import type { Registry } from "./registry.js";

const MAX_CONCURRENT_VERIFICATIONS = 256;

export const signerFields = { signer: u16, signature: signatureCodec };
export const signaturesCodec = defineList(defineStruct(signerFields));
export type NodeSignature = Decoded<typeof signaturesCodec>[number];

/** What a `check` function works with. Only {@link runChecks} creates one. */
class CheckContext {
  readonly required = new Map<
    string,
    { publicKey: Hex; digest: Hex; signature: Hex; signerName: string; id: Hex }
  >();

  constructor(readonly registry: Registry) {}

  /** `id` is the network id or the history id that the signature covers. */
  requireSignature(
    publicKey: Hex,
    digest: Hex,
    signature: Hex,
    signerName = publicKey,
    id = this.registry.networkId,
  ): void {
    const required = { publicKey, digest, signature, signerName, id };
    this.required.set(publicKey + digest + signature + id, required);
  }

  /** With a registry `version`, the signature must belong to its history. */
  requireNodeSignature(
    role: Role,
    { signer, signature }: NodeSignature,
    digest: Hex,
    version = role === "compute" ? this.registry.version : undefined,
  ): void {
    const { registry } = this;
    const node = registry.getNode(signer);
    ensure(node.role === role, () => `signer ${node.name} does not have the role ${role}`);
    const id = version === undefined ? registry.networkId : registry.getHistoryId(version);
    this.requireSignature(node.publicKey, digest, signature, node.name, id);
  }

  requireQuorum(
    role: Role,
    signatures: NodeSignature[],
    digest: Hex,
    members: readonly number[],
    quorumSize: number,
    version?: bigint,
  ): void {
    ensure(
      signatures.length >= quorumSize,
      `${signatures.length} signatures are below the quorum of ${quorumSize}`,
    );
    ensure(isStrictlyAscending(listSigners(signatures)), "signers are not strictly ascending");
    for (const signature of signatures) {
      ensure(
        members.includes(signature.signer),
        () => `signer ${signature.signer} is not among the members ${members.join(", ")}`,
      );
      this.requireNodeSignature(role, signature, digest, version);
    }
  }
}

export type { CheckContext };

export function listSigners(signatures: readonly NodeSignature[]): number[] {
  return signatures.map(({ signer }) => signer);
}

/** Runs `check`, and returns its result once every signature that it required is verified. */
export async function runChecks<T>(
  registry: Registry,
  check: (context: CheckContext) => T,
  onProgress?: (completed: number, total: number) => void,
): Promise<T> {
  const context = new CheckContext(registry);
  let result: T;
  try {
    result = check(context);
  } catch (error) {
    // Only an answer with valid signatures is merely stale.
    if (error instanceof StaleAnswerError) await verifyRequiredSignatures(context);
    throw error;
  }
  await verifyRequiredSignatures(context, onProgress);
  return result;
}

async function verifyRequiredSignatures(
  context: CheckContext,
  onProgress?: (completed: number, total: number) => void,
): Promise<void> {
  const required = [...context.required.values()];
  for (let start = 0; start < required.length; start += MAX_CONCURRENT_VERIFICATIONS) {
    const batch = required.slice(start, start + MAX_CONCURRENT_VERIFICATIONS);
    await Promise.all(
      batch.map(async ({ publicKey, digest, signature, signerName, id }) => {
        const isValid = await isSignatureValid(id, publicKey, digest, signature);
        ensure(isValid, () => `invalid signature by ${signerName} on digest ${digest}`);
      }),
    );
    onProgress?.(start + batch.length, required.length);
  }
}
