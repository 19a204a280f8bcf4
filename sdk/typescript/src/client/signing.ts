/** Builds signed client messages. Retrying one signed message never executes it twice. */

import { InvalidInputError, UnavailableError, VerificationError } from "../errors.js";
import { type OptionSchema, parseOptions } from "../options.js";
import { type ControlAction, withController } from "../protocol/body.js";
import { encodePayload, type Hex, type Payload } from "../protocol/bytes.js";
import { createRange } from "../protocol/groups.js";
import { signDigest, type Signer } from "../protocol/keys.js";
import {
  type Body,
  checkWellFormed,
  type ClientMessage,
  deriveProcessId,
  hashClientMessage,
  MAX_MEMORY_PAGES,
} from "../protocol/message.js";
import type { Registry } from "../protocol/registry.js";
import { validateId } from "./paths.js";

const DEFAULT_TTL_MS = 60_000;
const DEFAULT_FUEL_PER_MESSAGE = 2_000_000_000n;

export interface MessageOptions {
  /** With `signedAtMs`, the same arguments give the same message, which takes one slot at most. Default: random. */
  nonce?: bigint;
  /** The time during which the message can take a slot, at most 600,000. Default: 60,000. */
  ttlMs?: number;
  /**
   * The start of that time, in milliseconds since the Unix epoch. Default: `getNetworkTime()` in the
   * client's methods, and otherwise this machine's clock.
   */
  signedAtMs?: number;
}

export const MESSAGE_OPTIONS: OptionSchema<MessageOptions> = {
  nonce: "a bigint",
  ttlMs: "a finite number",
  signedAtMs: "a finite number",
};

export interface SpawnOptions extends MessageOptions {
  /** The init payload. */
  payload?: Payload;
  /** Default: one that `nonce` and `signedAtMs` determine, or else a random one. */
  shard?: number;
  /** Without a `shard`, selects one whose committee has at least this many compute units. */
  committeeSize?: number;
  /** The memory limit in pages of 64 KiB. Default: 16,384. */
  memoryPages?: number;
  /** Default: 2 × 10^9. */
  fuelPerMessage?: bigint;
  /** The public key or process id that may upgrade the process. Default: none, so it is immutable. */
  controller?: Hex;
}

export const SPAWN_OPTIONS: OptionSchema<SpawnOptions> = {
  ...MESSAGE_OPTIONS,
  payload: "a string or a Uint8Array",
  shard: "a finite number",
  committeeSize: "a finite number",
  memoryPages: "a finite number",
  fuelPerMessage: "a bigint",
  controller: "a string",
};

/** `signedMessage` may have a slot. Submitting it again is safe, and signing it again is not. */
export class OutcomeUnknownError extends UnavailableError {
  override name = "OutcomeUnknownError";

  constructor(
    readonly signedMessage: ClientMessage,
    cause: Error,
  ) {
    super(
      `the outcome of message ${hashClientMessage(signedMessage)} is unknown: ${cause.message}`,
      { cause },
    );
  }
}

/** Waits for `submission`, and attaches `message` to its error so that the caller can retry. */
export function awaitSubmission<T>(message: ClientMessage, submission: Promise<T>): Promise<T> {
  return submission.catch((error: unknown) => {
    if (error instanceof UnavailableError) throw new OutcomeUnknownError(message, error);
    throw error instanceof Error ? Object.assign(error, { signedMessage: message }) : error;
  });
}

/**
 * Returns the message whose submission failed with `error`, if it reached a gateway. A gateway can
 * store a message and then refuse it or answer falsely, so only submitting it again is safe.
 */
export function getSignedMessage(error: unknown): ClientMessage | undefined {
  return (error as { signedMessage?: ClientMessage } | null | undefined)?.signedMessage;
}

/** Copies the buffers of a call, which its caller may reuse before they are signed. */
export function copyArguments<Options extends { payload?: Payload }>(
  module: Uint8Array | Hex,
  options: Options,
): [Uint8Array | Hex, Options] {
  return [
    typeof module === "string" ? module : new Uint8Array(module),
    { ...options, payload: encodePayload(options.payload ?? "") },
  ];
}

export function generateNonce(): bigint {
  return new DataView(crypto.getRandomValues(new Uint8Array(8)).buffer).getBigUint64(0);
}

/** Returns the rule that `message` breaks whatever the network's state, if there is one. */
export function validateMessage(registry: Registry, message: ClientMessage): string | undefined {
  try {
    checkWellFormed({ kind: "client", ...message }, registry.parameters.shardCount);
    return undefined;
  } catch (error) {
    if (error instanceof VerificationError) return error.message;
    throw error;
  }
}

async function signContent(
  registry: Registry,
  key: Signer,
  options: MessageOptions,
  buildContent: (nonce: bigint) => { target: Hex; body: Body },
): Promise<ClientMessage> {
  const { nonce = generateNonce(), ttlMs = DEFAULT_TTL_MS, signedAtMs = Date.now() } = options;
  const expiresAt = BigInt(Math.round(signedAtMs + ttlMs)) * 1000n;
  try {
    const unsigned = { sender: key.publicKey, nonce, expiresAt, ...buildContent(nonce) };
    const message = {
      ...unsigned,
      signature: await signDigest(key, registry.networkId, hashClientMessage(unsigned)),
    };
    checkWellFormed({ kind: "client", ...message }, registry.parameters.shardCount);
    return message;
  } catch (error) {
    throw error instanceof VerificationError ? new InvalidInputError(error.message) : error;
  }
}

export async function signMessage(
  registry: Registry,
  key: Signer,
  process: Hex,
  payload: Payload,
  options: MessageOptions = {},
): Promise<ClientMessage> {
  const target = validateId("process", process, 24);
  return signContent(registry, key, parseOptions(options, MESSAGE_OPTIONS), () => ({
    target,
    body: { spawn: null, payload: encodePayload(payload) },
  }));
}

function validateController(controller: Hex | null): Hex | null {
  return controller === null
    ? null
    : validateId("controller", controller, controller.length === 48 ? 24 : 32);
}

export interface ControlOptions extends MessageOptions {
  /** The argument of an upgrade's migration. */
  payload?: Payload;
}

export const CONTROL_OPTIONS: OptionSchema<ControlOptions> = {
  ...MESSAGE_OPTIONS,
  payload: "a string or a Uint8Array",
};

/** Signs an upgrade, change of controller or retirement, which succeeds if `key` is the controller. */
export async function signControl(
  registry: Registry,
  key: Signer,
  process: Hex,
  control: ControlAction,
  options: ControlOptions = {},
): Promise<ClientMessage> {
  options = parseOptions(options, CONTROL_OPTIONS);
  const action = { ...control };
  if (action.kind === "upgrade") action.module = validateId("module", action.module);
  if (action.kind === "setController") action.controller = validateController(action.controller);
  const target = validateId("process", process, 24);
  const body = { spawn: null, action, payload: encodePayload(options.payload ?? "") };
  return signContent(registry, key, options, () => ({ target, body }));
}

/** A repeated call must choose the same shard, so it uses only the first lanes that qualify. */
function chooseShard(registry: Registry, options: SpawnOptions): number {
  const { nonce, signedAtMs, committeeSize = 0 } = options;
  const isRepeatable = nonce !== undefined && signedAtMs !== undefined;
  const shards = registry.laneRanges
    .filter((range) => range.openedVersion !== null && range.committeeSize >= committeeSize)
    .slice(0, isRepeatable ? 1 : undefined)
    .flatMap(({ firstShard, shardCount }) =>
      createRange(shardCount).map((index) => firstShard + index),
    );
  const seed = isRepeatable ? nonce + BigInt(Math.round(signedAtMs)) : generateNonce();
  const shard = shards.at(Number(seed % BigInt(shards.length || 1)));
  if (shard === undefined)
    throw new InvalidInputError(`no lane has committees of ${committeeSize} compute units`);
  return shard;
}

/** Signs the spawn of an uploaded `module`. The message's `target` is the new process id. */
export async function signSpawn(
  registry: Registry,
  key: Signer,
  module: Hex,
  options: SpawnOptions = {},
): Promise<ClientMessage> {
  options = parseOptions(options, SPAWN_OPTIONS);
  const { memoryPages = MAX_MEMORY_PAGES, fuelPerMessage = DEFAULT_FUEL_PER_MESSAGE } = options;
  const shard = options.shard ?? chooseShard(registry, options);
  const payload = encodePayload(options.payload ?? "");
  const spawn = withController(
    { module: validateId("module", module), memoryPages, fuelPerMessage, owner: key.publicKey },
    validateController(options.controller ?? null),
  );
  return signContent(registry, key, options, (nonce) => ({
    target: deriveProcessId(
      shard,
      { kind: "client", sender: key.publicKey, nonce },
      spawn,
      payload,
    ),
    body: { spawn, payload },
  }));
}
