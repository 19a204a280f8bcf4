/** Downloads logs and replays them on the local engine. */

import { ensure, ensureEqual, UnavailableError, VerificationError } from "../errors.js";
import type { Hex } from "../protocol/bytes.js";
import type { HashedEntry } from "../protocol/message.js";
import { RESTORE_REMEDY } from "../protocol/registry.js";
import { hashExecutionResult } from "../protocol/statements.js";
import { type Level, type VerifiedState, verifyBundle } from "../verifier/bundle.js";
import { linkMessages, type ReplayedCascade } from "../verifier/cascade-bundle.js";
import { openProofFile } from "../verifier/proof-file.js";
import {
  createEnvironment,
  type ReplayedSlot,
  replayEntries,
  type ReplayOptions,
} from "../verifier/replay.js";
import { Process } from "../vm/process.js";
import type { Client } from "./client.js";
import { findFirstEntry } from "./evidence.js";
import { validateSlot } from "./paths.js";

export interface VerifyOptions extends ReplayOptions {
  /** Default: `full` for a process, and `segment` for a cascade. */
  level?: Level;
}

export interface VerifiedCascade extends ReplayedCascade {
  messageCount: number;
  processCount: number;
  replayedSlotCount: bigint;
}

/** Refuses a repeated or reordered delivery. `lastSequences` is keyed by source. */
function checkDeliveryOrder(lastSequences: Map<Hex, bigint>, { message, slot }: HashedEntry): void {
  if (message.kind !== "delivery") return;
  const { source, sequence } = message;
  ensure(
    sequence > (lastSequences.get(source) ?? 0n),
    () => `delivery ${sequence} from ${source} at slot ${slot} is repeated or out of order`,
  );
  lastSequences.set(source, sequence);
}

async function replayFromStart(
  client: Client,
  id: Hex,
  slot: bigint,
  options: ReplayOptions,
): Promise<VerifiedState> {
  const process = new Process(
    createEnvironment(
      await client.refreshRegistry(),
      (hash) => client.downloadModule(hash),
      options,
    ),
    id,
  );
  const lastSequences = new Map<Hex, bigint>();
  const onProgress = () =>
    options.onProgress?.({
      phase: "replay",
      completed: Number(process.position.slot),
      total: Number(slot),
    });
  for (;;) {
    const from = process.position.slot + 1n;
    const { entries } = await client.readLog(id, { from, to: slot, provenance: true });
    for (const entry of entries) checkDeliveryOrder(lastSequences, entry);
    const result = await replayEntries(process, entries, { ...options, onProgress });
    if (!result)
      throw new UnavailableError(`the gateway returned no entry for slot ${from} of ${id}`);
    if (result.slot === slot)
      return {
        level: "full",
        process: id,
        startSlot: 0n,
        slot,
        stateRoot: await process.computeStateRoot(),
        result,
        module: process.module,
        trustedState: null,
        ...process.getCodeHistory(),
      };
  }
}

function replayFromCheckpoint(
  client: Client,
  process: Hex,
  slot: bigint,
  options: ReplayOptions,
): Promise<VerifiedState> {
  return client.fetchVerifiedBundle(process, slot, async (file) => {
    // The client's registry may hold revocations that the file leaves out.
    const { proof, registry } = await openProofFile(await client.refreshRegistry(), file);
    ensure(
      proof.kind === "bundle" && proof.process === process && proof.slot === slot,
      `the file is not a bundle for slot ${slot} of ${process}`,
    );
    return verifyBundle(registry, proof, options);
  });
}

const REPLAY_FUNCTIONS = { full: replayFromStart, segment: replayFromCheckpoint };

/** Runs `check`. Data of two histories may differ without anybody's fault, so that is no verdict. */
async function checkWithinHistory<T>(client: Client, check: () => Promise<T>): Promise<T> {
  let epoch: bigint | undefined;
  try {
    epoch = (await client.refreshRegistry()).recoveryEpoch;
    return await check();
  } catch (cause) {
    if (!(cause instanceof VerificationError)) throw cause;
    if (cause.message.includes(RESTORE_REMEDY))
      throw new UnavailableError(cause.message, { cause });
    const { recoveryEpoch } = client.registry;
    if (epoch === undefined || epoch === recoveryEpoch) throw cause;
    throw new UnavailableError(
      `the check began before the recovery of epoch ${recoveryEpoch} was known; start again`,
      { cause },
    );
  }
}

/** Replays `process` to `slot`, by default the latest, and checks the committee's state root. */
export async function verifyProcess(
  client: Client,
  process: Hex,
  options: VerifyOptions & { slot?: bigint } = {},
): Promise<VerifiedState> {
  validateSlot("slot", options.slot);
  return checkWithinHistory(client, () => checkProcess(client, process, options));
}

async function checkProcess(
  client: Client,
  process: Hex,
  options: VerifyOptions & { slot?: bigint },
): Promise<VerifiedState> {
  const attested = await client.readState(process, options);
  const state = await REPLAY_FUNCTIONS[options.level ?? "full"](
    client,
    process,
    attested.slot,
    options,
  );
  ensureEqual(
    `state root signed by nodes ${attested.signers.join(", ")}`,
    attested.stateRoot,
    state.stateRoot,
  );
  return state;
}

/** Waits for the whole cascade to which a message belongs, and checks every result by replay. */
export function verifyCascade(
  client: Client,
  messageId: Hex,
  options: VerifyOptions & { process?: Hex } = {},
): Promise<VerifiedCascade> {
  return checkWithinHistory(client, () => checkCascade(client, messageId, options));
}

async function checkCascade(
  client: Client,
  messageId: Hex,
  options: VerifyOptions & { process?: Hex },
): Promise<VerifiedCascade> {
  const first = await findFirstEntry(client, await client.findMessage(messageId, options));
  const { messages } = await client.readCascade(first.messageId, {
    process: first.process,
    wait: true,
  });
  ensure(
    messages.some((message) => message.messageId === messageId),
    `message ${messageId} is in the log, but the results of its senders do not send it`,
  );
  const results = messages.flatMap(({ result }) => result ?? []);
  const unverified = new Map(
    results.map((result) => [result.messageId, hashExecutionResult(result)]),
  );
  const slots = new Map<Hex, ReplayedSlot>();
  const states: VerifiedState[] = [];
  // From the highest slot down, so that one replay covers the earlier results in its range.
  for (const result of results.toSorted((first, second) => Number(second.slot - first.slot))) {
    if (!unverified.has(result.messageId)) continue;
    const replayed = new Map<bigint, ReplayedSlot>();
    const onSlot = (slot: ReplayedSlot) => {
      options.onSlot?.(slot);
      if (unverified.has(slot.result.messageId)) replayed.set(slot.entry.slot, slot);
    };
    const replay = REPLAY_FUNCTIONS[options.level ?? "segment"];
    const state = await replay(client, result.process, result.slot, { ...options, onSlot });
    states.push(state);
    // A refused bundle may have left other slots. The accepted one has replaced those in its range.
    for (const slot of replayed.values()) {
      const { messageId } = slot.result;
      const isMatch = unverified.get(messageId) === hashExecutionResult(slot.result);
      if (isMatch && slot.entry.slot > state.startSlot) {
        unverified.delete(messageId);
        slots.set(messageId, slot);
      }
    }
    ensure(
      !unverified.has(result.messageId),
      `replay contradicts the result that nodes ${result.signers.join(", ")} signed for slot ${result.slot} of ${result.process}`,
    );
  }
  return {
    level: states.every(({ level }) => level === "full") ? "full" : "segment",
    messages: linkMessages(first.messageId, slots),
    trustedStates: states.flatMap(({ trustedState }) => trustedState ?? []),
    messageCount: messages.length,
    processCount: new Set(states.map(({ process }) => process)).size,
    replayedSlotCount: states.reduce((sum, { slot, startSlot }) => sum + slot - startSlot, 0n),
  };
}
