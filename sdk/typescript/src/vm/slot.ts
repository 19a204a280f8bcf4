/** The rules of one slot: which transactions run, and what each does to the state. */

import { listIncompatibilities } from "../interface/compatibility.js";
import {
  type Body,
  type ControlAction,
  PUBLIC_KEY_DIGITS,
  statusCodec,
  withController,
} from "../protocol/body.js";
import { concatenateBytes, EMPTY_BYTES, encodePayload, type Hex } from "../protocol/bytes.js";
import { bytes, defineStruct, encode } from "../protocol/codec.js";
import { EntryFlag, type HashedEntry, hasFlag, MAX_FUEL_PER_MESSAGE } from "../protocol/message.js";
import {
  findPrincipalTimer,
  type FiredTimer,
  MAX_EVENTS_PER_CALL,
  type Outcome,
  type ProcessEvent,
} from "../protocol/statements.js";
import {
  advanceQueue,
  buildCopy,
  buildFillers,
  decodeFiller,
  findNextCopy,
  findSenderEnds,
  hasDeferredMessages,
  isFromArrivalQueue,
  isStalled,
  mustWaitInPause,
  type QueueState,
  recordBatch,
} from "./arrival-order.js";
import { type CopyScan, findEarliestArrival, recordCopy, startCopyScan } from "./copy-scan.js";
import { deferMessage, findTimerCutoff, finishDeferral, markControllerQueue } from "./deferred.js";
import type { EarlyMessages } from "./early-messages.js";
import { Guest } from "./guest.js";
import {
  MAX_OUTBOX_MESSAGES,
  PAGE_BYTES,
  SenderKind,
  type Transaction,
  TransactionKind,
} from "./host.js";
import { LoopDetector } from "./loop-detector.js";
import type { CompiledModule, TransactionResult } from "./instance.js";
import { MAX_LISTED_UPGRADE_COUNT, type Upgrade } from "./state.js";
import { createProgress, isProgressStalled, recordSlot, recordTimer } from "./timer-progress.js";
import { DEFAULT_SEQUENCE, Timers, TimerView } from "./timers.js";

/** A slot fires no further timer once its outputs, events and payloads have this many bytes. */
const MAX_TIMER_BATCH_BYTES = 1 << 20;
const TRANSFER_FUEL_PER_BYTE = 1024n;
const MAX_EXPORT_EXPANSION = 16;
const replyPrefixCodec = defineStruct({ status: statusCodec, attachment: bytes });

type Input = Pick<
  Transaction,
  "senderKind" | "sender" | "payload" | "wakeTime" | "needsAcceptance"
> & {
  /** Present in both calls of an upgrade. */
  limits?: Pick<Transaction, "fuelLimit" | "maxStateBytes">;
};
const UNMARKED_MODULE_TEXT =
  "the new module lacks the export `veract_lossless`, so its migration could lose values; " +
  "rebuild it with the current guest SDK, or add that export if it uses no SDK";
const NO_SENDER = { senderKind: SenderKind.none, sender: "" };

/** The part of the state that exists once a spawn has succeeded. */
export interface SpawnedState extends QueueState {
  /** Null after retirement. */
  guest: Guest | null;
  timers: Timers;
  upgrades: Upgrade[];
  /** Null unless `deferred` has a queue. */
  copyScan: CopyScan | null;
}

type RunningState = SpawnedState & { guest: Guest };

function isRunning(state: SpawnedState): state is RunningState {
  return state.guest !== null;
}

export interface SlotContext extends Pick<
  Transaction,
  "process" | "shardCount" | "slot" | "timestamp"
> {
  version: number;
  loadModule: (hash: Hex) => Promise<CompiledModule>;
}

function createOutcome(status: Outcome["status"], text = ""): Outcome {
  return { status, fuelUsed: 0n, output: encodePayload(text) };
}

/** A state may outgrow the limits of one message, and must remain upgradable. */
async function computeTransferLimits({ spawn, guest }: RunningState, flags: number) {
  const memoryLimit = spawn.memoryPages * PAGE_BYTES;
  if (!hasFlag(flags, EntryFlag.scaledLimits))
    return { fuelLimit: MAX_FUEL_PER_MESSAGE, maxStateBytes: memoryLimit };
  const { memory } = await guest.getState();
  return {
    fuelLimit: MAX_FUEL_PER_MESSAGE + TRANSFER_FUEL_PER_BYTE * BigInt(memory.length),
    maxStateBytes: Math.min(MAX_EXPORT_EXPANSION * memoryLimit, 2 ** 32 - 1),
  };
}

/** Names the call of an upgrade that failed. */
function addPrefix(prefix: string, outcome: Outcome): Outcome {
  return { ...outcome, output: concatenateBytes([encodePayload(prefix), outcome.output]) };
}

/** Runs the transactions of one slot or query, and collects their effects. */
export class Executor {
  readonly outbox: { target: Hex; body: Body }[] = [];
  readonly timers: FiredTimer[] = [];
  readonly events: ProcessEvent[] = [];
  totalFuel = 0n;
  haveTimersChanged = false;
  /** The size of `events` and of the payloads and attachments in `outbox`. */
  #sentBytes = 0;
  /** The microseconds by which the entry's timestamp exceeds the one that the guest sees. */
  #delay = 0n;
  #isTimerEntry = false;
  /** Whether a timer in a loop has got a later wake time than it asked for. */
  #hasMovedTimer = false;

  constructor(
    private readonly context: SlotContext,
    public state: SpawnedState | undefined,
  ) {}

  /** Fires the due timers, then handles the message of `entry`. */
  async runSlot(entry: HashedEntry, earlyMessages: EarlyMessages): Promise<Outcome> {
    const isOrdered = this.context.version >= 4;
    this.#isTimerEntry = entry.message.kind === "timer";
    if (this.state && isOrdered) {
      const outcome = await this.#runOrderedSlot(this.state, entry);
      // A moved timer is due within 1 µs, unless the guest has cancelled it.
      const { timers } = this.state;
      if (this.context.version >= 5 && !timers.findDueTimer(this.context.timestamp + 1n))
        timers.progress = null;
      return outcome;
    }
    return this.context.version >= 5
      ? this.#runUnspawnedSlot(entry, earlyMessages)
      : this.#runUnorderedSlot(entry);
  }

  /** Keeps a process's message until the spawn. One that requests a reply is answered at once instead. */
  async #runUnspawnedSlot(entry: HashedEntry, earlyMessages: EarlyMessages): Promise<Outcome> {
    const { message, timestamp } = entry;
    const outcome = await this.#runUnorderedSlot(entry);
    if (message.kind === "timer") return outcome;
    if (!message.body.spawn) {
      const isKept =
        message.kind === "delivery" && earlyMessages.keepMessage(message.source, message.body);
      return isKept ? createOutcome("not_spawned_yet") : outcome;
    }
    const messages = earlyMessages.takeMessages();
    earlyMessages.hasFailedSpawn = !this.state;
    // Anyone can derive the id of a key's process long before it exists.
    if (!this.state || message.kind !== "delivery") return outcome;
    for (const { sender, payload } of messages) {
      const body = buildCopy(this.state, sender, { spawn: null, payload }, timestamp);
      this.outbox.push({ target: this.context.process, body });
    }
    return outcome;
  }

  async #runUnorderedSlot({ message, flags }: HashedEntry): Promise<Outcome> {
    const { timestamp } = this.context;
    const wakeTime = this.state?.timers.findEarliestWakeTime() ?? null;
    const deferralContext = {
      queues: this.state?.deferred ?? [],
      controller: this.state?.spawn.controller,
      timestamp,
      isPaused: (flags & EntryFlag.paused) !== 0,
      hasDueTimer: wakeTime !== null && wakeTime <= timestamp,
    };
    const deferral = message.kind === "timer" ? undefined : message.body.deferral;
    const cutoff = findTimerCutoff(deferralContext, deferral);
    if (cutoff !== null && wakeTime !== null && wakeTime <= cutoff)
      await this.#fireTimers(cutoff, false);
    if (message.kind === "timer") {
      // The log admits each wake-up once, so one that fired nothing needs a successor.
      this.haveTimersChanged ||= cutoff === null;
      return findPrincipalTimer(this.timers)?.outcome ?? createOutcome("success");
    }
    const sender =
      deferral?.sender ?? (message.kind === "client" ? message.sender : message.source);
    const copy = this.state?.guest && deferMessage(deferralContext, sender, message.body);
    if (copy) {
      this.outbox.push({ target: this.context.process, body: copy });
      return createOutcome("deferred");
    }
    const outcome = await this.#handleAndReply(sender, message.body, flags);
    if (deferral && this.state) finishDeferral(this.state.deferred, sender);
    return outcome;
  }

  async #runOrderedSlot(state: SpawnedState, entry: HashedEntry): Promise<Outcome> {
    const copy = entry.message.kind === "timer" ? undefined : entry.message.body.deferral;
    if (
      this.context.version < 5 ||
      !copy ||
      isFromArrivalQueue(copy) ||
      state.deferred.length === 0
    )
      return this.#runTimersAndInput(state, entry);
    const scan = state.copyScan ?? startCopyScan(state.deferred);
    const outcome = await this.#runTimersAndInput(
      state,
      entry,
      findEarliestArrival(scan, copy.timestamp),
    );
    if (this.state)
      this.state.copyScan = recordCopy(scan, copy.timestamp, outcome.status === "deferred");
    return outcome;
  }

  /**
   * It changes the timestamp of the context to the one that the guest sees. It fires no timer whose
   * wake time exceeds `maxWakeTime`. The message still waits for such a timer.
   */
  async #runTimersAndInput(
    state: SpawnedState,
    { message, flags, timestamp: arrivalTime }: HashedEntry,
    maxWakeTime?: bigint,
  ): Promise<Outcome> {
    const isPaused = (flags & EntryFlag.paused) !== 0;
    const filler = message.kind === "timer" ? undefined : decodeFiller(message.body);
    // A filler fires the same timers as the copy that it precedes.
    const nextCopy =
      message.kind === "timer" ? undefined : findNextCopy(state, filler ?? message.body.deferral);
    // Older entries may have shown the guest a time after the arrival of their copies.
    const time =
      (nextCopy && isFromArrivalQueue(nextCopy) ? nextCopy : state.arrivalQueue)?.timestamp ??
      arrivalTime;
    this.context.timestamp = time;
    this.#delay = arrivalTime > time ? arrivalTime - time : 0n;
    const cutoff = nextCopy?.timestamp ?? time;
    // The queues of older logs do not record when their messages arrived.
    const mayFire = !isPaused && (state.deferred.length === 0 || nextCopy !== undefined);
    maxWakeTime ??= cutoff;
    if (mayFire && state.timers.findDueTimer(maxWakeTime))
      await this.#fireTimers(maxWakeTime, true);
    const isTimerDue = mayFire && state.timers.findDueTimer(cutoff) !== undefined;
    if (isTimerDue && this.timers.length > 0 && state.arrivalQueue) recordBatch(state.arrivalQueue);
    if (message.kind === "timer") {
      // The log admits each wake-up once, so one that fired nothing needs a successor.
      this.haveTimersChanged ||= isPaused || hasDeferredMessages(state);
      return findPrincipalTimer(this.timers)?.outcome ?? createOutcome("success");
    }
    if (filler) {
      if (nextCopy) advanceQueue(state, nextCopy, true);
      return createOutcome("deferred");
    }
    const { body } = message;
    const sender =
      body.deferral?.sender ?? (message.kind === "client" ? message.sender : message.source);
    const isBlocked = isPaused
      ? mustWaitInPause(state, sender, body)
      : isTimerDue || (hasDeferredMessages(state) && !nextCopy);
    const isDeferred = isBlocked && isRunning(state) && !body.spawn;
    if (isDeferred) {
      const fillers = isPaused
        ? []
        : buildFillers(state, this.context.process, body, nextCopy !== undefined);
      for (const sent of [...fillers, buildCopy(state, sender, body, arrivalTime)])
        this.outbox.push({ target: this.context.process, body: sent });
    }
    const outcome = isDeferred
      ? createOutcome("deferred")
      : await this.#handleAndReply(sender, body, flags);
    if (nextCopy && this.state) advanceQueue(this.state, nextCopy, isDeferred);
    return outcome;
  }

  /** Handles `body`, and sends the reply that it requests. */
  async #handleAndReply(sender: Hex, body: Body, flags: number): Promise<Outcome> {
    const { payload, replyRequest } = body;
    const senderKind = sender.length === PUBLIC_KEY_DIGITS ? SenderKind.key : SenderKind.process;
    const outcome = await this.#handleMessage(body, { senderKind, sender, payload }, flags);
    const { status, output } = outcome;
    if (
      senderKind === SenderKind.process &&
      replyRequest &&
      !(replyRequest.isFailureOnly && status === "success")
    ) {
      const action = { kind: "reply", status, attachment: replyRequest.attachment } as const;
      this.outbox.push({ target: sender, body: { spawn: null, action, payload: output } });
    }
    return outcome;
  }

  async runQuery(payload: Uint8Array): Promise<Outcome> {
    if (!this.state) return createOutcome("not_spawned");
    if (!isRunning(this.state)) return createOutcome("retired");
    this.context.timestamp = (this.state.arrivalQueue ?? this.context).timestamp;
    return (await this.#runCall(this.state, TransactionKind.query, { ...NO_SENDER, payload }))
      .outcome;
  }

  async #fireTimers(cutoff: bigint, isOrdered: boolean): Promise<void> {
    const { state } = this;
    if (!state || !isRunning(state)) return;
    let resultBytes = 0;
    // In an older log, a timer that a timer sets waits for a later slot.
    const ids = isOrdered
      ? state.timers.iterateDueTimers(cutoff)
      : state.timers.listDueTimers(cutoff);
    const { lastSequence } = state.timers;
    const progress = { ...(state.timers.progress ?? createProgress(lastSequence, false)) };
    let [latestWakeTime, hasDefaultFired, hasProgress] = [0n, false, false];
    // In a punctual wake-up, a chain for its deadline also asks for the slot's time.
    const mayPoll =
      !this.#isTimerEntry || state.timers.findEarliestWakeTime() !== this.context.timestamp;
    let detector = new LoopDetector();
    for (const id of ids) {
      const payload = state.timers.takeTimer(id);
      if (!payload) continue;
      this.haveTimersChanged = true;
      const [firstMessage, firstEvent] = [this.outbox.length, this.events.length];
      const isDefault = id.sequence === DEFAULT_SEQUENCE;
      const isNew = id.sequence > lastSequence || (isDefault && hasDefaultFired);
      const isRepeated = isNew && id.wakeTime <= latestWakeTime;
      const isPolling = mayPoll && isRepeated && id.wakeTime === this.context.timestamp;
      // A loop whose every call ends a slot shows only in the length of the wait.
      const isLoop =
        this.context.version >= 5
          ? (isRepeated && (progress.hasLoop || this.#hasMovedTimer)) ||
            (isPolling && detector.hasLoop()) ||
            isProgressStalled(progress)
          : isRepeated || isStalled(state);
      if (recordTimer(progress, id)) hasProgress = true;
      if (id.wakeTime > latestWakeTime) latestWakeTime = id.wakeTime;
      hasDefaultFired ||= isDefault;
      const [startSequence, startBytes] = [state.timers.lastSequence, this.#sentBytes];
      const outcome = await this.#runAndCommit(state, TransactionKind.timer, {
        ...NO_SENDER,
        payload,
        wakeTime: isOrdered && isLoop ? latestWakeTime : undefined,
      });
      const messageCount = this.outbox.length - firstMessage;
      if (isPolling)
        detector.recordCall(id.sequence, startSequence, messageCount, this.#sentBytes - startBytes);
      else detector = new LoopDetector();
      resultBytes += payload.length + outcome.output.length;
      this.timers.push({
        wakeTime: id.wakeTime,
        payload,
        outcome,
        messageCount,
        eventCount: this.events.length - firstEvent,
      });
      if (
        this.totalFuel >= state.spawn.fuelPerMessage ||
        this.outbox.length >= MAX_OUTBOX_MESSAGES ||
        this.events.length >= MAX_EVENTS_PER_CALL ||
        resultBytes + this.#sentBytes >= MAX_TIMER_BATCH_BYTES
      )
        break;
    }
    if (this.context.version < 5) return;
    const { timers } = state;
    if (timers.findDueTimer(cutoff))
      timers.progress = recordSlot(progress, hasProgress, this.#hasMovedTimer);
    else timers.progress = this.#hasMovedTimer ? createProgress(timers.lastSequence, true) : null;
  }

  async #handleMessage({ spawn, action }: Body, input: Input, flags: number): Promise<Outcome> {
    const { state } = this;
    if (!state) {
      if (!spawn) return createOutcome("not_spawned");
      if (flags & EntryFlag.moduleMissing) return createOutcome("module_missing");
      return this.#startGuest(
        {
          spawn,
          timers: new Timers(),
          upgrades: [],
          deferred: [],
          arrivalQueue: null,
          copyScan: null,
        },
        (next) => this.#runAndCommit(next, TransactionKind.init, input),
      );
    }
    if (!isRunning(state)) return createOutcome("retired");
    if (spawn) return createOutcome("already_spawned");
    if (!action) return this.#runAndCommit(state, TransactionKind.message, input);
    if (action.kind !== "reply") return this.#handleControl(state, action, input, flags);
    const payload = concatenateBytes([encode(replyPrefixCodec, action), input.payload]);
    return this.#runAndCommit(state, TransactionKind.reply, { ...input, payload });
  }

  async #handleControl(
    state: RunningState,
    action: ControlAction,
    input: Input,
    flags: number,
  ): Promise<Outcome> {
    const { spawn, upgrades } = state;
    if (!spawn.controller) return createOutcome("unauthorized", "the process is immutable");
    if (spawn.controller !== input.sender)
      return createOutcome("unauthorized", "the sender is not the controller");
    if (action.kind === "upgrade") {
      if (flags & EntryFlag.moduleMissing) return createOutcome("module_missing");
      if (hasFlag(flags, EntryFlag.checkedInterface) && input.senderKind === SenderKind.process) {
        const oldModule = await this.context.loadModule(spawn.module);
        const newModule = await this.context.loadModule(action.module);
        if (listIncompatibilities(oldModule.moduleInterface, newModule.moduleInterface).length > 0)
          return createOutcome(
            "not_upgradable",
            "the new module's interface is incompatible with the current one",
          );
      }
      if (await this.#lacksMark(action.module))
        return createOutcome("not_upgradable", UNMARKED_MODULE_TEXT);
      const limits = await computeTransferLimits(state, flags);
      return this.#upgradeGuest(state, action.module, { ...input, limits });
    }
    if (action.kind === "setController") {
      state.spawn = withController(spawn, action.controller);
      if (action.controller) markControllerQueue(state.deferred, action.controller);
      const queue = state.arrivalQueue;
      if (queue) queue.controllerEnds = findSenderEnds(queue, action.controller);
    } else {
      this.state = {
        spawn: withController(spawn, null),
        guest: null,
        timers: new Timers(),
        upgrades,
        deferred: [],
        arrivalQueue: null,
        copyScan: null,
      };
      this.haveTimersChanged = true;
    }
    return createOutcome("success");
  }

  /** Whether an upgrade must distrust `module`. Entries before version 6 ignore the mark. */
  async #lacksMark(module: Hex): Promise<boolean> {
    return this.context.version >= 6 && !(await this.context.loadModule(module)).isMarked;
  }

  #upgradeGuest(state: RunningState, module: Hex, input: Input): Promise<Outcome> {
    const upgrade = { slot: this.context.slot, previousModule: state.spawn.module, module };
    const upgrades = [...state.upgrades, upgrade].slice(-MAX_LISTED_UPGRADE_COUNT);
    return this.#startGuest(
      { ...state, spawn: { ...state.spawn, module }, upgrades },
      async (next) => {
        const { outcome: exported, effects } = await this.#runCall(
          state,
          TransactionKind.export,
          input,
        );
        if (!effects) return addPrefix("export: ", exported);
        const migrated = await this.#runAndCommit(
          next,
          TransactionKind.migrate,
          { ...input, needsAcceptance: await this.#lacksMark(state.spawn.module) },
          concatenateBytes(effects.stateParts),
        );
        const outcome = { ...migrated, fuelUsed: exported.fuelUsed + migrated.fuelUsed };
        return outcome.status === "success" ? outcome : addPrefix("migration: ", outcome);
      },
    );
  }

  /** Adopts `parts` with a new instance of their module, if `initialize` succeeds on it. */
  async #startGuest(
    parts: Omit<SpawnedState, "guest">,
    initialize: (state: RunningState) => Promise<Outcome>,
  ): Promise<Outcome> {
    const module = await this.context.loadModule(parts.spawn.module);
    if (module.initialPages > parts.spawn.memoryPages)
      return createOutcome("limit_exceeded", "initial memory too large");
    const state = { ...parts, guest: new Guest(module) };
    const outcome = await initialize(state);
    if (outcome.status === "success") this.state = state;
    return outcome;
  }

  async #runAndCommit(
    state: RunningState,
    kind: number,
    input: Input,
    exportedState?: Uint8Array,
  ): Promise<Outcome> {
    const { outcome, effects } = await this.#runCall(state, kind, input, exportedState);
    if (!effects) return outcome;
    const { defaultWakeTime, timerOperations } = effects;
    this.outbox.push(...effects.outbox);
    this.events.push(...effects.events);
    this.#sentBytes += effects.sentBytes;
    this.#hasMovedTimer ||= effects.hasMovedTimer;
    if (defaultWakeTime !== undefined) state.timers.defaultWakeTime = defaultWakeTime;
    for (const operation of timerOperations) state.timers.applyOperation(operation);
    this.haveTimersChanged ||= defaultWakeTime !== undefined || timerOperations.length > 0;
    return outcome;
  }

  async #runCall(
    { spawn, guest, timers }: RunningState,
    kind: number,
    { senderKind, sender, payload, wakeTime, limits, needsAcceptance }: Input,
    exportedState = EMPTY_BYTES,
  ): Promise<TransactionResult> {
    const { process, shardCount, slot, timestamp } = this.context;
    const result = await guest.runTransaction({
      kind,
      senderKind,
      sender,
      payload,
      spawn,
      process,
      shardCount,
      slot,
      timestamp,
      firstOutboxIndex: this.outbox.length,
      ...(limits ?? { fuelLimit: spawn.fuelPerMessage, maxStateBytes: 0 }),
      timers: new TimerView(timers),
      wakeTime,
      delay: this.#delay,
      version: this.context.version,
      exportedState,
      needsAcceptance,
    });
    this.totalFuel += result.outcome.fuelUsed;
    return result;
  }
}
