/** Signs and submits policy commands. */

import { InvalidInputError, UnavailableError } from "../errors.js";
import { encodeBase64 } from "../protocol/bytes.js";
import { encode } from "../protocol/codec.js";
import type { SecretKey } from "../protocol/keys.js";
import { hashPolicyCommand, type PolicyAction, policyCommandCodec } from "../protocol/policy.js";
import type { Registry } from "../protocol/registry.js";
import type { Connection } from "./connection.js";

/** Applies `action`, and returns a verified registry that includes it. */
export async function changePolicy(
  connection: Connection,
  key: SecretKey,
  action: PolicyAction,
): Promise<Registry> {
  const signer = key.publicKey;
  const listSignatures = (registry: Registry) => registry.policy.signatures.get(signer) ?? [];
  const { pool } = connection;
  let registry = await pool.runOperation((gateway) => connection.refreshRegistry(gateway));
  for (;;) {
    const index = listSignatures(registry).length;
    const fields = { signer, sequence: BigInt(index), action };
    const signature = await key.signDigest(registry.getHistoryId(), hashPolicyCommand(fields));
    const body = { command: encodeBase64(encode(policyCommandCodec, { ...fields, signature })) };
    registry = await pool.runOperation(async (gateway) => {
      let refusal: Error | undefined;
      try {
        await gateway.fetchJson({ path: "policy/commands", body });
      } catch (error) {
        if (!(error instanceof InvalidInputError)) throw error;
        refusal = error;
      }
      const next = await connection.refreshRegistry(gateway);
      if (listSignatures(next).length > index) return next;
      throw refusal ?? new UnavailableError("the command is not yet in the registry");
    });
    // Otherwise a concurrent command of the same key has taken the sequence number.
    if (listSignatures(registry)[index] === signature) return registry;
  }
}
