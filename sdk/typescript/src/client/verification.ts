/** Downloads logs and replays them on the local engine. */

import {
  ensure,
  ensureEqual,
  InvalidInputError,
  ResourceError,
  UnavailableError,
  VerificationError,
} from "../errors.js";
import { type OptionSchema, parseOptions } from "../options.js";
import type { Hex } from "../protocol/bytes.js";
import {
  getShard,
  getSource,
  type HashedEntry,
  hashTimer,
  isCorrection,
  type Message,
  type Timer,
} from "../protocol/message.js";
import { type Registry, RESTORE_REMEDY } from "../protocol/registry.js";
import { type ExecutionResult, hashExecutionResult } from "../protocol/statements.js";
import { type Level, type VerifiedState, verifyBundle } from "../verifier/bundle.js";
import { linkMessages, type ReplayedCascade } from "../verifier/cascade-bundle.js";
import { DeferredCopies } from "../verifier/deferred-copies.js";
import { openProofFile } from "../verifier/proof-file.js";
import {
  collectRefuted,
  hasDisputes,
  isDisputed,
  listDisputed,
  listSentIds,
  type RefutedMessage,
  type RefutedMessages,
} from "../verifier/refutations.js";
import {
  createEnvironment,
  REPLAY_OPTIONS,
  type ReplayedSlot,
  replayEntries,
  type ReplayOptions,
} from "../verifier/replay.js";
import type { TrustedState } from "../verifier/start.js";
import { Process } from "../vm/process.js";
import type { AttestedResult, Cascade } from "./cascade.js";
import type { Client } from "./client.js";
import { isProcessPaused } from "./control.js";
import { listAncestors, readConfirmedPage, readLogPages } from "./evidence.js";

/** Each costs one request while any process is paused. */
const MAX_EXAMINED_SENDER_COUNT = 20;
/** One read covers the slots of earlier originals that are at most this far apart. */
const MAX_SLOT_GAP = 64n;

/** At the level `segment`, a longer source is not replayed from slot 1, and its messages stay disputed. */
const MAX_CONFIRMING_SLOT = 100_000n;

/** A replay from a checkpoint contradicts the network, so either may be false. */
class CheckpointConflictError extends VerificationError {}

/** Like {@link ensure}, for a `condition` that depends on the replay that has led to `state`. */
function ensureByReplay(state: VerifiedState, condition: boolean, message: string): void {
  if (!condition)
    throw new (state.trustedState ? CheckpointConflictError : VerificationError)(message);
}

export interface VerifyOptions extends ReplayOptions {
  /** Default: `full` for `verifyProcess`, and otherwise `segment`. */
  level?: Level;
}

interface SearchOptions extends VerifyOptions {
  /** No source's replay continues after this value of `performance.now()`. */
  deadline?: number;
}

const VERIFY_OPTIONS: OptionSchema<VerifyOptions> = {
  ...REPLAY_OPTIONS,
  level: '"segment" or "full"',
};

export interface VerifiedCascade extends ReplayedCascade, RefutedMessages {
  messageCount: number;
  processCount: number;
  replayedSlotCount: bigint;
}

/** Refuses a repeated or reordered delivery. `lastSequences` is keyed by source. */
function checkDeliveryOrder(lastSequences: Map<Hex, bigint>, entry: HashedEntry): void {
  const { message, slot } = entry;
  if (message.kind !== "delivery" || isCorrection(entry)) return;
  const { source, sequence } = message;
  ensure(
    sequence > (lastSequences.get(source) ?? 0n),
    () => `delivery ${sequence} from ${source} at slot ${slot} is repeated or out of order`,
  );
  lastSequences.set(source, sequence);
}

/** Refuses a log up to `to` in which a message of `correctionIds` has two slots. */
async function checkCorrections(
  client: Client,
  process: Hex,
  to: bigint,
  correctionIds: Set<Hex>,
): Promise<void> {
  if (correctionIds.size === 0) return;
  const seenIds = new Set<Hex>();
  for await (const entries of readLogPages(client, process, 1n, to)) {
    for (const { messageId, slot } of entries) {
      ensure(!seenIds.has(messageId), () => `slot ${slot} repeats message ${messageId}`);
      if (correctionIds.has(messageId)) seenIds.add(messageId);
    }
  }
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
  const correctionIds = new Set<Hex>();
  const onProgress = () =>
    options.onProgress?.({
      phase: "replay",
      completed: Number(process.position.slot),
      total: Number(slot),
    });
  for (;;) {
    const from = process.position.slot + 1n;
    const { entries } = await client.readLog(id, {
      from,
      to: slot,
      provenance: true,
      skipMarks: true,
    });
    for (const entry of entries) checkDeliveryOrder(lastSequences, entry);
    for (const { messageId } of entries.filter(isCorrection)) correctionIds.add(messageId);
    const result = await replayEntries(process, entries, { ...options, onProgress });
    if (!result)
      throw new UnavailableError(`the gateway returned no entry for slot ${from} of ${id}`);
    if (result.slot === slot) {
      await checkCorrections(client, id, slot, correctionIds);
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
    // One gateway could withhold a conviction, and with it the mark of a forged message.
    epoch = (await client.getCurrentRegistry()).recoveryEpoch;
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

/** Whether `message` is disputed for any attesters that could have authorized it. */
function mayBeDisputed(registry: Registry, message: Message): boolean {
  const source = getSource(message);
  const committees = source ? registry.listCommittees(getShard(source)) : [];
  return committees.some(({ members }) => isDisputed(registry, message, members));
}

/** Whether `message` is a deferred copy of which the original or an earlier copy may be disputed. */
function mayCopyDisputed(registry: Registry, message: Message): boolean {
  const sender = message.kind === "delivery" ? message.body.deferral?.sender : undefined;
  if (!sender) return false;
  // A key is longer than a process id.
  return (
    mayBeDisputed(registry, message) ||
    (sender.length === message.target.length && mayHaveDisputes(registry, sender))
  );
}

/** Whether any message of `source` may be disputed. Its timers are disputed whenever one may be. */
export function mayHaveDisputes(registry: Registry, source: Hex): boolean {
  return mayBeDisputed(registry, { kind: "timer", target: source, sourceSlot: 0n, wakeTime: 0n });
}

/** Whether {@link searchRefuted} can list `message`. */
export function mayBeRefuted(registry: Registry, message: Message): boolean {
  return mayBeDisputed(registry, message) || mayCopyDisputed(registry, message);
}

/** Returns the disputed messages among the consecutive `entries` of `process`. */
async function readDisputed(
  client: Client,
  process: Hex,
  entries: HashedEntry[],
): Promise<RefutedMessage[]> {
  const { registry } = client;
  const candidates = entries.filter(({ message }) => mayBeDisputed(registry, message));
  const [pages, to] = [[] as RefutedMessage[][], candidates.at(-1)?.slot ?? 0n];
  for (let from = candidates[0]?.slot ?? 1n; from <= to;) {
    const page = await readConfirmedPage(client, process, {
      from,
      to,
      provenance: true,
      skipMarks: true,
    });
    if (page.entries.length === 0)
      throw new UnavailableError(`the gateway lacks slot ${from} of ${process}`);
    pages.push(listDisputed(registry, page.entries, page.attesters));
    from += BigInt(page.entries.length);
  }
  return pages.flat();
}

/** Reads the slots `from` to `to`, and then the earlier slots from which their copies descend. */
async function readDisputedAndCopies(
  client: Client,
  process: Hex,
  from: bigint,
  to: bigint,
): Promise<[RefutedMessage[], DeferredCopies]> {
  const [disputed, copies] = [[] as RefutedMessage[], new DeferredCopies()];
  const copiedSlots = new Set<bigint>();
  let ranges = [{ first: from, last: to }];
  // Undefined during the first read.
  let selectedSlots: Set<bigint> | undefined;
  while (ranges.length > 0) {
    const nextSlots = new Set<bigint>();
    const isSelected = ({ slot }: { slot: bigint }) => selectedSlots?.has(slot) ?? true;
    for (const { first, last } of ranges) {
      for await (const entries of readLogPages(client, process, first, last)) {
        for (const message of await readDisputed(client, process, entries))
          if (isSelected(message)) disputed.push(message);
        for (const entry of entries.filter(isSelected)) {
          const { message } = entry;
          const isSpawn = message.kind !== "timer" && message.body.spawn;
          if (!isSpawn && !mayCopyDisputed(client.registry, message)) continue;
          const slot = copies.addEntry(entry);
          if (slot === undefined || slot >= from || copiedSlots.has(slot)) continue;
          copiedSlots.add(slot);
          nextSlots.add(slot);
        }
      }
    }
    [ranges, selectedSlots] = [[], nextSlots];
    for (const slot of [...nextSlots].sort((first, second) => Number(first - second))) {
      const range = ranges.at(-1);
      if (range && slot - range.last <= MAX_SLOT_GAP) range.last = slot;
      else ranges.push({ first: slot, last: slot });
    }
  }
  for await (const entries of readLogPages(client, process, 1n, copies.findReleasingSpawn() - 1n)) {
    for (const message of await readDisputed(client, process, entries)) disputed.push(message);
    for (const entry of entries) copies.addEarlyEntry(entry);
  }
  return [disputed, copies];
}

/** Returns those of the ascending `slots` that `process` has. The absence of the others is proved. */
async function selectExisting(client: Client, process: Hex, slots: bigint[]): Promise<bigint[]> {
  let lastSlot = 0n;
  for (const slot of slots) {
    if (slot <= lastSlot) continue;
    try {
      const page = await client.readLog(process, { from: slot, to: slot, skipMarks: true });
      if (page.entries.length === 0) await client.readState(process, { slot });
      lastSlot = page.lastSlot > slot ? page.lastSlot : slot;
    } catch (error) {
      // The client refuses a slot only if a storage majority proves its absence.
      if (error instanceof InvalidInputError) break;
      throw error;
    }
  }
  return slots.filter((slot) => slot >= 1n && slot <= lastSlot);
}

/** Judges the `disputed` messages of `source`. Only a replay from slot 1 decides one. */
async function judgeSource(
  client: Client,
  source: Hex,
  disputed: RefutedMessage[],
  { level = "segment", maxFuel, knownConvictions, deadline = Infinity }: SearchOptions,
): Promise<RefutedMessages> {
  const sourceSlots = new Set(disputed.map(({ sourceSlot }) => sourceSlot));
  const ascending = [...sourceSlots].sort((first, second) => Number(first - second));
  const [sentIds, trustedStates] = [new Map<bigint, Hex[]>(), [] as TrustedState[]];
  // The accepted bundle comes last, so it replaces the values of a refused one.
  const onSlot = (slot: ReplayedSlot) => {
    if (performance.now() > deadline) throw new ResourceError(`the replay of ${source} timed out`);
    if (sourceSlots.has(slot.entry.slot)) sentIds.set(slot.entry.slot, listSentIds(slot));
  };
  const unsentIds = new Set(disputed.map(({ messageId }) => messageId));
  const trustingSlots = new Set<bigint>();
  let startSlot: bigint | undefined;
  for (const slot of (await selectExisting(client, source, ascending)).reverse()) {
    if (startSlot === undefined || slot <= startSlot) {
      const options = { maxFuel, knownConvictions, onSlot };
      const state = await REPLAY_FUNCTIONS[level](client, source, slot, options);
      startSlot = state.startSlot;
      if (state.trustedState) trustedStates.push(state.trustedState);
    }
    if (startSlot > 0n) trustingSlots.add(slot);
    for (const id of sentIds.get(slot) ?? []) unsentIds.delete(id);
  }
  const isUnsent = ({ messageId }: RefutedMessage) => unsentIds.has(messageId);
  const isUndecided = ({ sourceSlot }: RefutedMessage) => trustingSlots.has(sourceSlot);
  const undecided = disputed.filter(isUndecided);
  if (undecided.some(isUnsent) && [...trustingSlots].every((slot) => slot <= MAX_CONFIRMING_SLOT))
    return judgeSource(client, source, disputed, {
      level: "full",
      maxFuel,
      knownConvictions,
      deadline,
    });
  return collectRefuted(
    disputed.filter((message) => isUnsent(message) && !isUndecided(message)),
    undecided.map(({ slot }) => slot),
    trustedStates,
  );
}

/** Reads nothing unless the client's registry has disputes. */
export async function searchRefuted(
  client: Client,
  process: Hex,
  { from = 1n, to, ...options }: SearchOptions & { from?: bigint; to?: bigint },
): Promise<RefutedMessages> {
  if (!hasDisputes(client.registry)) return collectRefuted();
  to ??= (await client.readLog(process, { from, to: from, confirmEnd: true, skipMarks: true }))
    .lastSlot;
  const sources = new Map<Hex, RefutedMessage[]>();
  const [messages, copies] = await readDisputedAndCopies(client, process, from, to);
  for (const message of messages) {
    if (!sources.has(message.source)) sources.set(message.source, []);
    sources.get(message.source)?.push(message);
  }
  const verdicts = [];
  for (const [source, disputed] of sources)
    verdicts.push(await judgeSource(client, source, disputed, options));
  const [refuted, undecidedSlots] = copies.extendVerdicts(
    verdicts.flatMap(({ refutedMessages }) => refutedMessages),
    verdicts.flatMap(({ disputedSlots }) => disputedSlots),
  );
  return collectRefuted(
    refuted.filter(({ slot }) => slot >= from),
    undecidedSlots.filter((slot) => slot >= from),
    verdicts.flatMap(({ trustedSourceStates }) => trustedSourceStates),
  );
}

/** Returns the messages in the log of `process` that convicted units attested and their sources never sent. */
export async function findRefutedMessages(
  client: Client,
  process: Hex,
  options: VerifyOptions & { from?: bigint; to?: bigint } = {},
): Promise<RefutedMessages> {
  options = parseOptions(options, { ...VERIFY_OPTIONS, from: "a bigint", to: "a bigint" });
  return checkWithinHistory(client, () => searchRefuted(client, process, options));
}

/**
 * Replays `process` to `slot`, by default the latest, checks the committee's state root and result for that
 * slot, and finds the refuted messages up to it.
 */
export async function verifyProcess(
  client: Client,
  process: Hex,
  options: VerifyOptions & { slot?: bigint } = {},
): Promise<VerifiedState & RefutedMessages> {
  options = parseOptions(options, { ...VERIFY_OPTIONS, slot: "a bigint" });
  return checkWithinHistory(client, async () => {
    const state = await checkProcess(client, process, options);
    const range = { ...options, level: options.level ?? "full", to: state.slot };
    return { ...state, ...(await searchRefuted(client, process, range)) };
  });
}

function describeContradiction({ signers, slot, process }: AttestedResult): string {
  return `replay contradicts the result that nodes ${signers.join(", ")} signed for slot ${slot} of ${process}`;
}

async function checkProcess(
  client: Client,
  process: Hex,
  options: VerifyOptions & { slot?: bigint },
): Promise<VerifiedState> {
  const attested = await client.readState(process, { slot: options.slot });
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
  // A true state root does not show that the committee has emitted the true outbox.
  const [result] = await client.readResults(process, {
    from: state.slot,
    to: state.slot,
    skipMarks: true,
  });
  if (!result) throw new UnavailableError(`the gateway lacks slot ${state.slot} of ${process}`);
  ensure(hashExecutionResult(result) === hashExecutionResult(state.result), () =>
    describeContradiction(result),
  );
  return state;
}

/** Waits for the whole cascade to which a message belongs, and checks every result by replay. */
export async function verifyCascade(
  client: Client,
  messageId: Hex,
  options: VerifyOptions & { process?: Hex } = {},
): Promise<VerifiedCascade> {
  options = parseOptions(options, { ...VERIFY_OPTIONS, process: "a string" });
  return checkWithinHistory(client, () =>
    checkCascade(client, messageId, options).catch((error: unknown) => {
      if (!(error instanceof CheckpointConflictError)) throw error;
      return checkCascade(client, messageId, { ...options, level: "full" });
    }),
  );
}

/** Checks by replay that each of `ancestors` sent the message before it, the first being `entry`. */
async function checkSenders(
  client: Client,
  entry: HashedEntry,
  ancestors: HashedEntry[],
  { level = "segment", maxFuel, knownConvictions }: VerifyOptions,
): Promise<void> {
  const childIds = new Map(
    ancestors.map(({ messageId }, index) => [messageId, (ancestors[index - 1] ?? entry).messageId]),
  );
  // A process's later slots come first, so that one replay covers the earlier ones in its range.
  for (const { process, slot, messageId } of ancestors) {
    if (!childIds.has(messageId)) continue;
    const results = new Map<bigint, ExecutionResult>();
    const onResult = (result: ExecutionResult) => {
      if (childIds.has(result.messageId)) results.set(result.slot, result);
    };
    const options = { maxFuel, knownConvictions, onResult };
    const state = await REPLAY_FUNCTIONS[level](client, process, slot, options);
    for (const result of results.values()) {
      // A refused bundle may have left results outside the range of the accepted one.
      const childId = childIds.get(result.messageId);
      if (result.slot <= state.startSlot || childId === undefined) continue;
      ensureByReplay(
        state,
        result.outbox.some((sent) => sent.messageId === childId),
        `message ${childId} is in the log, but the replay of slot ${result.slot} of ${process} does not send it`,
      );
      childIds.delete(result.messageId);
    }
  }
}

/** Checks that the replay of the source slot of `timer` sets it. */
async function checkTimer(
  client: Client,
  timer: Timer,
  { level = "segment", maxFuel, knownConvictions }: VerifyOptions,
): Promise<void> {
  const [{ target, sourceSlot }, timerId] = [timer, hashTimer(timer)];
  let isSet = false;
  // The accepted bundle comes last, so it replaces the value of a refused one.
  const onSlot = (slot: ReplayedSlot) => {
    if (slot.entry.slot === sourceSlot)
      isSet = slot.timer !== null && hashTimer(slot.timer) === timerId;
  };
  const options = { maxFuel, knownConvictions, onSlot };
  const state = await REPLAY_FUNCTIONS[level](client, target, sourceSlot, options);
  ensureByReplay(
    state,
    isSet,
    `timer ${timerId} is in the log, but the replay of slot ${sourceSlot} of ${target} does not set it`,
  );
}

/** Fails at once if a pause holds a message of `cascade`, which then cannot settle. */
async function checkNotHeld(client: Client, { messages }: Cascade): Promise<void> {
  const parentIds = new Set(messages.flatMap(({ result, parent }) => (result ? [] : [parent])));
  const senders = messages.filter(({ messageId }) => parentIds.has(messageId));
  const processes = [...new Set(senders.map(({ process }) => process))];
  for (const process of processes.slice(0, MAX_EXAMINED_SENDER_COUNT)) {
    if (await isProcessPaused(client, process))
      throw new UnavailableError(
        `the cascade is not settled, because process ${process} is paused`,
      );
  }
}

/** Returns the settled cascade to which a message belongs. A forged message gets a verdict without that. */
async function waitForCascade(
  client: Client,
  messageId: Hex,
  options: VerifyOptions & { process?: Hex },
): Promise<Cascade> {
  const entry = await client.findMessage(messageId, { process: options.process, skipMarks: true });
  // Its descendants stay valid: any entry would run the same timers, those that are due.
  if (entry.message.kind === "timer") await checkTimer(client, entry.message, options);
  const ancestors = await listAncestors(client, entry);
  const { messageId: firstId, process } = ancestors.at(-1) ?? entry;
  let cascade = await client
    .readCascade(firstId, { process, skipMarks: true })
    .catch(async (error: unknown) => {
      await checkSenders(client, entry, ancestors, options);
      throw error;
    });
  if (!cascade.isSettled) {
    await checkSenders(client, entry, ancestors, options);
    await checkNotHeld(client, cascade);
    cascade = await client.readCascade(firstId, { process, wait: true, skipMarks: true });
  }
  ensure(
    cascade.messages.some((message) => message.messageId === messageId),
    `message ${messageId} is in the log, but the results of its senders do not send it`,
  );
  return cascade;
}

async function checkCascade(
  client: Client,
  messageId: Hex,
  options: VerifyOptions & { process?: Hex },
): Promise<VerifiedCascade> {
  const { entry: first, messages } = await waitForCascade(client, messageId, options);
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
    ensureByReplay(state, !unverified.has(result.messageId), describeContradiction(result));
  }
  const subject = results.find((result) => result.messageId === messageId) ?? first;
  return {
    ...(await searchRefuted(client, subject.process, { ...options, to: subject.slot })),
    level: states.every(({ level }) => level === "full") ? "full" : "segment",
    messages: linkMessages(first.messageId, slots),
    trustedStates: states.flatMap(({ trustedState }) => trustedState ?? []),
    messageCount: messages.length,
    processCount: new Set(states.map(({ process }) => process)).size,
    replayedSlotCount: states.reduce((sum, { slot, startSlot }) => sum + slot - startSlot, 0n),
  };
}
