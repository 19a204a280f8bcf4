/** Signs and submits policy commands. */

import { describeError, InvalidInputError, UnavailableError } from "../errors.js";
import { encodeBase64, type Hex } from "../protocol/bytes.js";
import { encode } from "../protocol/codec.js";
import { signDigest, type Signer } from "../protocol/keys.js";
import { getShard } from "../protocol/message.js";
import {
  findEnforcedScope,
  hashPolicyCommand,
  hashPolicyConfirmation,
  type PolicyAction,
  policyActionCodec,
  policyCommandCodec,
  policyConfirmationCodec,
  type PolicyScope,
} from "../protocol/policy.js";
import type { Registry } from "../protocol/registry.js";
import type { Connection } from "./connection.js";
import type { Gateway } from "./gateway.js";

/** States that the command with `commandSignature` is wanted under the permissions of `registry`. */
async function signConfirmation(
  registry: Registry,
  key: Signer,
  commandSignature: Hex,
): Promise<string> {
  const registryVersion = registry.version;
  const digest = hashPolicyConfirmation({ commandSignature, registryVersion });
  const signature = await signDigest(key, registry.networkId, digest);
  return encodeBase64(encode(policyConfirmationCodec, { registryVersion, signature }));
}

/** Checks by storage's signed reports that the log of each lane of `scope` requires `version`. */
async function checkEnforcement(
  connection: Connection,
  gateway: Gateway,
  scope: PolicyScope,
  version: bigint,
): Promise<void> {
  const { registry } = connection;
  const lanes =
    scope.kind === "process"
      ? [registry.getLane(getShard(scope.process))]
      : [...Array(registry.parameters.laneCount).keys()];
  const checkLane = async (lane: number) => {
    const reports = await connection.fetchLaneReports(gateway, lane);
    const requiredVersion = reports.getMaximum(({ registryVersion }) => registryVersion);
    if (requiredVersion < version)
      throw new UnavailableError(
        `registry version ${version} has the command, but lane ${lane} still accepts proposals of version ${requiredVersion}`,
      );
  };
  await Promise.all(lanes.map(checkLane));
}

/** Returns once the log of each lane of `scope` requires `version`. */
export function waitForEnforcement(
  connection: Connection,
  scope: PolicyScope,
  version: bigint,
): Promise<void> {
  return connection.pool.runOperation((gateway) =>
    checkEnforcement(connection, gateway, scope, version),
  );
}

/** Applies `action`, and returns a verified registry that includes it. */
export async function changePolicy(
  connection: Connection,
  key: Signer,
  action: PolicyAction,
): Promise<Registry> {
  try {
    encode(policyActionCodec, action);
  } catch (error) {
    throw new InvalidInputError(`invalid policy action: ${describeError(error)}`);
  }
  const signer = key.publicKey;
  const listSignatures = (registry: Registry) => registry.policy.signatures.get(signer) ?? [];
  // Under an old sequence number, an equal earlier command would pass for this one.
  let registry = await connection.pool.runOperation((gateway) =>
    connection.confirmRegistry(gateway),
  );
  for (;;) {
    const index = listSignatures(registry).length;
    const fields = { signer, sequence: BigInt(index), action };
    const signature = await signDigest(key, registry.getHistoryId(), hashPolicyCommand(fields));
    const command = encodeBase64(encode(policyCommandCodec, { ...fields, signature }));
    // A signer may ask its user, so an attempt signs again only under a later registry.
    let confirmed = { registry, confirmation: signConfirmation(registry, key, signature) };
    await confirmed.confirmation;
    // A gateway can refuse a valid command and submit it later, so its word is no verdict.
    const rule = { proveRefusal: () => Promise.resolve(undefined) };
    registry = await connection.runOperation(rule, async (gateway) => {
      let refusal: Error | undefined;
      try {
        const latest = connection.registry;
        if (latest.version !== confirmed.registry.version)
          confirmed = { registry: latest, confirmation: signConfirmation(latest, key, signature) };
        const body = { command, confirmation: await confirmed.confirmation };
        await gateway.fetchJson({ path: "policy/commands", body });
      } catch (error) {
        if (!(error instanceof InvalidInputError)) throw error;
        refusal = error;
      }
      const next = await connection.refreshRegistry(gateway);
      const recorded = listSignatures(next)[index];
      if (!recorded || (recorded === signature && refusal))
        throw refusal ?? new UnavailableError("the command is not yet in the registry");
      const enforcedVersion = next.findEnforcedVersion(signature);
      const scope = findEnforcedScope(action);
      if (scope && enforcedVersion)
        await checkEnforcement(connection, gateway, scope, enforcedVersion);
      return next;
    });
    // Otherwise a concurrent command of the same key has taken the sequence number.
    if (listSignatures(registry)[index] === signature) return registry;
  }
}
