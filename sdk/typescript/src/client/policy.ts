/** Signs and submits policy commands. */

import { InvalidInputError, UnavailableError } from "../errors.js";
import { encodeBase64, type Hex } from "../protocol/bytes.js";
import { encode } from "../protocol/codec.js";
import type { SecretKey } from "../protocol/keys.js";
import {
  hashPolicyCommand,
  hashPolicyConfirmation,
  type PolicyAction,
  policyCommandCodec,
  policyConfirmationCodec,
} from "../protocol/policy.js";
import type { Registry } from "../protocol/registry.js";
import type { Connection } from "./connection.js";
import { fetchCurrentRegistry } from "./refusals.js";

/** States that the command with `commandSignature` is wanted under the permissions of `registry`. */
async function signConfirmation(
  registry: Registry,
  key: SecretKey,
  commandSignature: Hex,
): Promise<string> {
  const registryVersion = registry.version;
  const digest = hashPolicyConfirmation({ commandSignature, registryVersion });
  const signature = await key.signDigest(registry.networkId, digest);
  return encodeBase64(encode(policyConfirmationCodec, { registryVersion, signature }));
}

/** Applies `action`, and returns a verified registry that includes it. */
export async function changePolicy(
  connection: Connection,
  key: SecretKey,
  action: PolicyAction,
): Promise<Registry> {
  const signer = key.publicKey;
  const listSignatures = (registry: Registry) => registry.policy.signatures.get(signer) ?? [];
  // Under an old sequence number, an equal earlier command would pass for this one.
  let registry = await connection.pool.runOperation((gateway) =>
    fetchCurrentRegistry(connection, gateway),
  );
  for (;;) {
    const index = listSignatures(registry).length;
    const fields = { signer, sequence: BigInt(index), action };
    const signature = await key.signDigest(registry.getHistoryId(), hashPolicyCommand(fields));
    const command = encodeBase64(encode(policyCommandCodec, { ...fields, signature }));
    // A gateway can refuse a valid command and submit it later, so its word is no verdict.
    const rule = { proveRefusal: () => Promise.resolve(undefined) };
    registry = await connection.runOperation(rule, async (gateway) => {
      let refusal: Error | undefined;
      try {
        const body = {
          command,
          confirmation: await signConfirmation(connection.registry, key, signature),
        };
        await gateway.fetchJson({ path: "policy/commands", body });
      } catch (error) {
        if (!(error instanceof InvalidInputError)) throw error;
        refusal = error;
      }
      const next = await connection.refreshRegistry(gateway);
      const recorded = listSignatures(next)[index];
      // Only a gateway's success says that the schedulers have applied a pause.
      if (recorded && (recorded !== signature || !refusal)) return next;
      throw refusal ?? new UnavailableError("the command is not yet in the registry");
    });
    // Otherwise a concurrent command of the same key has taken the sequence number.
    if (listSignatures(registry)[index] === signature) return registry;
  }
}
