/** Files that prove a message and all its descendants. */

import { ensure, ensureAtMost, ensureEqual, ResourceError } from "../errors.js";
import type { Hex } from "../protocol/bytes.js";
import { type Decoded, defineList, defineStruct } from "../protocol/codec.js";
import { hashCodec } from "../protocol/hash.js";
import type { Registry } from "../protocol/registry.js";
import { bundleCodec, type Level, type LogPosition, replayBundle } from "./bundle.js";
import { buildEvidence, type Evidence } from "./evidence.js";
import { collectRefuted, type RefutedMessages, verifyRefutations } from "./refutations.js";
import { DEFAULT_MAX_FUEL, type ReplayedSlot, type ReplayOptions } from "./replay.js";
import { MAX_EXPANDED_BYTES } from "./segment.js";
import type { TrustedState } from "./start.js";

export const MAX_MESSAGE_COUNT = 100_000;
const MAX_BUNDLE_COUNT = 4096;

export const cascadeBundleCodec = defineStruct({
  messages: defineList(hashCodec, MAX_MESSAGE_COUNT),
  bundles: defineList(bundleCodec, MAX_BUNDLE_COUNT),
});

export interface ReplayedMessage extends ReplayedSlot {
  /** The message whose execution sent this one; null for the first. */
  parent: Hex | null;
  /** The position in its causal chain, from 1. */
  depth: number;
}

/** A cascade whose every message a replay has confirmed. */
export interface ReplayedCascade {
  /** `full` only if every process was replayed from slot 1. */
  level: Level;
  /** In order of depth. */
  messages: ReplayedMessage[];
  /** The start of each replay that does not begin at slot 1. */
  trustedStates: TrustedState[];
}

/**
 * Follows the replayed outboxes from `firstId`. A message id covers the whole message, so finding it
 * in a certified log proves that what was sent is what was scheduled. It empties `slots`.
 */
export function linkMessages(firstId: Hex, slots: Map<Hex, ReplayedSlot>): ReplayedMessage[] {
  const takeMessage = (id: Hex, parent: Hex | null, depth: number) => {
    const slot = slots.get(id);
    ensure(slot && slots.delete(id), () => `the file does not replay message ${id}`);
    return { ...slot, parent, depth };
  };
  const messages = [takeMessage(firstId, null, 1)];
  for (const { result, depth } of messages) {
    for (const child of result.outbox)
      messages.push(takeMessage(child.messageId, result.messageId, depth + 1));
  }
  return messages;
}

/** The limits on fuel and size apply to all bundles together. */
export async function verifyCascadeBundle(
  registry: Registry,
  { messages: ids, bundles }: Decoded<typeof cascadeBundleCodec>,
  options: ReplayOptions,
): Promise<ReplayedCascade & RefutedMessages & { evidence: Evidence; positions: LogPosition[] }> {
  const expandedSize = bundles.reduce((sum, { segment }) => sum + segment.expandedSize, 0n);
  ensureAtMost("expanded size of all segments in bytes", expandedSize, MAX_EXPANDED_BYTES);
  const [firstId] = ids;
  ensure(firstId, "the cascade has no message");
  const [expectedIds, slots] = [new Set(ids), new Map<Hex, ReplayedSlot>()];
  const onSlot = (slot: ReplayedSlot) => {
    options.onSlot?.(slot);
    if (expectedIds.has(slot.entry.messageId)) slots.set(slot.entry.messageId, slot);
  };
  const trustedStates = [];
  const positions = [];
  let evidence: Evidence | undefined;
  let refuted = collectRefuted();
  let maxFuel = options.maxFuel ?? DEFAULT_MAX_FUEL;
  for (const bundle of bundles) {
    if (maxFuel < 0n) throw new ResourceError("the replays used more than maxFuel");
    const { state, segment } = await replayBundle(registry, bundle, {
      ...options,
      onSlot,
      maxFuel,
    });
    positions.push(state.result);
    if (state.trustedState) trustedStates.push(state.trustedState);
    const index = segment.entries.findIndex(({ messageId }) => messageId === firstId);
    if (index >= 0 && !evidence) {
      const { entries, summaries, schedulers } = segment;
      evidence = buildEvidence(entries, summaries, index, schedulers[index]);
      refuted = await verifyRefutations(registry, segment, evidence.entry.slot, {
        ...options,
        maxFuel,
      });
    }
    maxFuel -= segment.process.spentFuel;
  }
  const messages = linkMessages(firstId, slots);
  ensureEqual("message count of the cascade", messages.length, ids.length);
  ensure(evidence, "the file does not replay its first message");
  return {
    level: trustedStates.length > 0 ? "segment" : "full",
    messages,
    trustedStates,
    ...refuted,
    evidence,
    positions,
  };
}
