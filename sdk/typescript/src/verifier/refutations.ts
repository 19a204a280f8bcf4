/** Messages that convicted compute units attested, and that their sources never sent. */

import { ensure, ensureAtMost, ResourceError } from "../errors.js";
import type { Hex } from "../protocol/bytes.js";
import { decode, defineList, defineStruct } from "../protocol/codec.js";
import {
  checkLogPage,
  checkProvenance,
  listAttesters,
  logPageCodec,
} from "../protocol/log-page.js";
import {
  getCascadeId,
  getShard,
  type HashedEntry,
  hashTimer,
  type Message,
} from "../protocol/message.js";
import type { Registry } from "../protocol/registry.js";
import { runChecks } from "../protocol/signatures.js";
import { bundleCodec, replayBundle } from "./bundle.js";
import { DeferredCopies } from "./deferred-copies.js";
import { DEFAULT_MAX_FUEL, type ReplayedSlot, type ReplayOptions } from "./replay.js";
import { MAX_EXPANDED_BYTES, type ReplayedSegment } from "./segment.js";
import type { TrustedState } from "./start.js";

/** The tag and the versions of a segment's object that holds refutations. */
const TAG = "F".charCodeAt(0);
const VERSIONS = [1, 2];
const PREFIX_LENGTH = 2;
const MAX_OBJECT_BYTES = 1 << 26;
const MAX_LIST_LENGTH = 4096;

const refutationsCodec = defineStruct({
  pages: defineList(logPageCodec, MAX_LIST_LENGTH),
  sources: defineList(bundleCodec, MAX_LIST_LENGTH),
});

export interface RefutedMessage {
  slot: bigint;
  messageId: Hex;
  /** The cascade that it names, to which all messages that followed from it belong. */
  cascade: Hex;
  /** The process and slot that it names as its sender. */
  source: Hex;
  sourceSlot: bigint;
  attesters: number[];
  /** For a deferred copy, the slot of the forged message, which the three fields above describe. */
  originalSlot?: bigint;
}

/** The refuted messages of one log, in slot order. They keep their slots and their effects. */
export interface RefutedMessages {
  refutedSlots: bigint[];
  refutedMessages: RefutedMessage[];
  /** The disputed messages without a verdict, whose sources were not replayed from slot 1. */
  disputedSlots: bigint[];
  /** The checkpoints from which those sources were replayed instead. */
  trustedSourceStates: TrustedState[];
}

export function collectRefuted(
  messages: RefutedMessage[] = [],
  undecidedSlots: bigint[] = [],
  trustedSourceStates: TrustedState[] = [],
): RefutedMessages {
  const refutedMessages = messages.toSorted((first, second) => Number(first.slot - second.slot));
  const refutedSlots = refutedMessages.map(({ slot }) => slot);
  const disputedSlots = undecidedSlots.toSorted((first, second) => Number(first - second));
  return { refutedSlots, refutedMessages, disputedSlots, trustedSourceStates };
}

function countConvicted(registry: Registry, units: readonly number[]): number {
  return units.filter((unit) => registry.nodes[unit]?.status === "convicted").length;
}

/** Whether any message may be disputed. */
export function hasDisputes(registry: Registry): boolean {
  return (
    registry.convictions.some(({ revokedCheckpoint }) => revokedCheckpoint) ||
    countConvicted(registry, [...registry.nodes.keys()]) >= registry.parameters.committeeThreshold
  );
}

/** Whether `message` lacks a credible attestation, if `attesters` have attested it. It may still be true. */
export function isDisputed(
  registry: Registry,
  message: Message,
  attesters: readonly number[],
): boolean {
  if (message.kind === "client") return false;
  // A false state can have a timer of any slot.
  const followsRevocation = registry.convictions.some(({ revokedCheckpoint: revoked }) =>
    message.kind === "timer"
      ? revoked?.process === message.target
      : revoked?.process === message.source && revoked.slot < message.sourceSlot,
  );
  const shard = getShard(message.kind === "timer" ? message.target : message.source);
  return followsRevocation || countConvicted(registry, attesters) >= registry.getThreshold(shard);
}

/** Describes those of `entries` that are disputed, given the `attesters` of each. */
export function listDisputed(
  registry: Registry,
  entries: HashedEntry[],
  attesters: number[][],
): RefutedMessage[] {
  return entries.flatMap((entry, index) => {
    const [{ slot, messageId, message }, signers = []] = [entry, attesters[index]];
    if (message.kind === "client" || !isDisputed(registry, message, signers)) return [];
    const source = message.kind === "timer" ? message.target : message.source;
    const [cascade, { sourceSlot }] = [getCascadeId(entry), message];
    return { slot, messageId, cascade, source, sourceSlot, attesters: signers };
  });
}

/** Returns the ids of the messages that a slot has sent, and of the timer that it has set. */
export function listSentIds({ result, timer }: ReplayedSlot): Hex[] {
  const ids = result.outbox.map(({ messageId }) => messageId);
  return timer?.sourceSlot === result.slot ? [...ids, hashTimer(timer)] : ids;
}

/** Returns the messages up to `lastSlot` that the objects of `segment` refute. */
export async function verifyRefutations(
  registry: Registry,
  segment: ReplayedSegment,
  lastSlot: bigint,
  { maxFuel = DEFAULT_MAX_FUEL, knownConvictions }: ReplayOptions,
): Promise<RefutedMessages> {
  const object = segment.objects.find(
    (bytes) => bytes[0] === TAG && VERSIONS.includes(bytes[1] ?? 0),
  );
  if (!object) return collectRefuted();
  ensureAtMost("size of the refutations in bytes", object.length, MAX_OBJECT_BYTES);
  const { pages, sources } = decode(refutationsCodec, object.subarray(PREFIX_LENGTH));
  const disputed: RefutedMessage[] = [];
  const [copies, listedSlots] = [new DeferredCopies(), new Set<bigint>()];
  let previousSlot = 0n;
  for (const page of pages) {
    const firstSlot = page.entries[0]?.slot ?? 0n;
    ensure(previousSlot < firstSlot, "the refutations are out of order");
    const entries = await runChecks(registry, (context) => {
      const entries = checkLogPage(context, page, segment.process.id, firstSlot);
      checkProvenance(context, page, entries);
      return entries;
    });
    const attesters = listAttesters(page);
    for (const [index, entry] of entries.entries()) {
      const isCopy = listedSlots.has(copies.addEntry(entry) ?? 0n);
      const messages = isCopy ? [] : listDisputed(registry, [entry], [attesters[index] ?? []]);
      ensure(
        (isCopy || messages.length > 0) && entry.slot <= lastSlot,
        () =>
          `the page from slot ${firstSlot} holds other than disputed messages up to slot ${lastSlot}`,
      );
      disputed.push(...messages);
      listedSlots.add(entry.slot);
      previousSlot = entry.slot;
    }
  }
  const expandedSize = sources.reduce((sum, { segment }) => sum + segment.expandedSize, 0n);
  ensureAtMost("expanded size of the sources' segments in bytes", expandedSize, MAX_EXPANDED_BYTES);
  const disputedIds = new Set(disputed.map(({ messageId }) => messageId));
  const onSlot = (slot: ReplayedSlot) => {
    const sentId = listSentIds(slot).find((id) => disputedIds.has(id));
    ensure(!sentId, () => `the replay of its source sends the refuted message ${sentId}`);
  };
  let undecided = disputed;
  maxFuel -= segment.process.spentFuel;
  for (const bundle of sources) {
    if (maxFuel < 0n) throw new ResourceError("the replays used more than maxFuel");
    const replay = await replayBundle(registry, bundle, { maxFuel, knownConvictions, onSlot });
    maxFuel -= replay.segment.process.spentFuel;
    const { process, startSlot, slot } = replay.state;
    // The file's writer may have chosen a false checkpoint.
    if (startSlot > 0n) continue;
    undecided = undecided.filter(
      ({ source, sourceSlot }) => source !== process || sourceSlot < 1n || sourceSlot > slot,
    );
  }
  const disputedSlots = new Set(undecided.map(({ slot }) => slot));
  const refuted = disputed.filter(({ slot }) => !disputedSlots.has(slot));
  return collectRefuted(...copies.extendVerdicts(refuted, [...disputedSlots]));
}
