/** The transactions of one slot, and what each does to the state. */

import { listIncompatibilities } from "../interface/compatibility.js";
import {
  type Body,
  type ControlAction,
  PUBLIC_KEY_DIGITS,
  statusCodec,
  withController,
} from "../protocol/body.js";
import {
  areBytesEqual,
  concatenateBytes,
  EMPTY_BYTES,
  encodePayload,
  type Hex,
} from "../protocol/bytes.js";
import { bytes, defineStruct, encode } from "../protocol/codec.js";
import { EntryFlag, type HashedEntry, hasFlag, MAX_FUEL_PER_MESSAGE } from "../protocol/message.js";
import {
  findPrincipalTimer,
  type FiredTimer,
  MAX_EVENTS_PER_CALL,
  MAX_TIMERS_PER_SLOT,
  type Outcome,
  type ProcessEvent,
} from "../protocol/statements.js";
import { buildCopy, buildFillers, findSenderEnds, type QueueState } from "./arrival-queue.js";
import { Guest } from "./guest.js";
import {
  MAX_OUTBOX_MESSAGES,
  PAGE_BYTES,
  SenderKind,
  type Transaction,
  TransactionKind,
} from "./host.js";
import { SCRIPT_EXPORT_MARK } from "./script-source.js";
import type { CompiledModule, TransactionResult } from "./instance.js";
import type { CopyScan } from "./legacy/copy-scan.js";
import { type DeferredQueues, markControllerQueue } from "./legacy/sender-queues.js";
import { MAX_LISTED_UPGRADE_COUNT, type Upgrade } from "./state.js";
import { type TimerId, Timers, TimerView } from "./timers.js";

/** A slot fires no further timer once its outputs, events and payloads have this many bytes. */
const MAX_TIMER_BATCH_BYTES = 1 << 20;
const TRANSFER_FUEL_PER_BYTE = 1024n;
const MAX_EXPORT_EXPANSION = 16;
const replyPrefixCodec = defineStruct({ status: statusCodec, attachment: bytes });

type Input = Pick<
  Transaction,
  "senderKind" | "sender" | "payload" | "wakeTime" | "needsAcceptance" | "previousMemory"
> & {
  /** Present in both calls of an upgrade. */
  limits?: Pick<Transaction, "fuelLimit" | "maxStateBytes">;
};
const FIRST_SCRIPT_ENGINE_TEXT =
  "the new module has version 1 of the JavaScript engine, which cannot check that the state is complete; build its source again with the current release, or give its class the field `static acceptsStateLoss = true`";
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
  /** The queues of older logs. Their messages precede those of `arrivalQueue`. */
  deferred: DeferredQueues;
  /** Null unless `deferred` has a queue. */
  copyScan: CopyScan | null;
}

export type RunningState = SpawnedState & { guest: Guest };

export function isRunning(state: SpawnedState): state is RunningState {
  return state.guest !== null;
}

export interface SlotContext extends Pick<
  Transaction,
  "process" | "shardCount" | "spreadShardCount" | "slot" | "timestamp"
> {
  version: number;
  loadModule: (hash: Hex) => Promise<CompiledModule>;
}

export function createOutcome(status: Outcome["status"], text = ""): Outcome {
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
  sentBytes = 0;
  /** The microseconds by which the entry's timestamp exceeds the one that the guest sees. */
  delay = 0n;
  /** Whether a timer in a loop has got a later wake time than it asked for. */
  hasMovedTimer = false;
  /** Whether a transaction has asked for a wake time before the slot's time. */
  hasPastWakeTime = false;
  /** False in a query, and in a slot that follows the legacy rules. */
  allowsRetirement = false;
  /** Whether the process has retired in this slot. */
  hasRetired = false;
  /** The size of the payloads and outputs in `timers`. */
  #timerBytes = 0;

  constructor(
    readonly context: SlotContext,
    public state: SpawnedState | undefined,
  ) {}

  /** Defers `body`. `isNext` tells that it is a copy which no deferred message precedes. */
  sendCopy(
    state: QueueState,
    sender: Hex,
    entry: HashedEntry,
    body: Body,
    isNext: boolean,
  ): Outcome {
    const { process } = this.context;
    const fillers =
      entry.flags & EntryFlag.paused ? [] : buildFillers(state, process, body, isNext);
    for (const sent of [...fillers, buildCopy(state, sender, body, entry.timestamp)])
      this.outbox.push({ target: process, body: sent });
    return createOutcome("deferred");
  }

  /** Handles `body`, and sends the reply that it requests. */
  async handleAndReply(sender: Hex, body: Body, flags: number): Promise<Outcome> {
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

  /** Runs the transaction of the timer `id`, which is no longer pending. See {@link Transaction.wakeTime}. */
  async fireTimer(
    state: RunningState,
    id: TimerId,
    payload: Uint8Array,
    wakeTime?: bigint,
  ): Promise<void> {
    this.haveTimersChanged = true;
    const [firstMessage, firstEvent] = [this.outbox.length, this.events.length];
    const input = { ...NO_SENDER, payload, wakeTime };
    const outcome = await this.#runAndCommit(state, TransactionKind.timer, input);
    this.#timerBytes += payload.length + outcome.output.length;
    this.timers.push({
      wakeTime: id.wakeTime,
      payload,
      outcome,
      messageCount: this.outbox.length - firstMessage,
      eventCount: this.events.length - firstEvent,
    });
  }

  /** Whether the slot fires no further timer after the last one. */
  isTimerBatchFull({ spawn }: RunningState): boolean {
    return (
      this.timers.length >= MAX_TIMERS_PER_SLOT ||
      this.totalFuel >= spawn.fuelPerMessage ||
      this.outbox.length >= MAX_OUTBOX_MESSAGES ||
      this.events.length >= MAX_EVENTS_PER_CALL ||
      this.#timerBytes + this.sentBytes >= MAX_TIMER_BATCH_BYTES
    );
  }

  /** Returns the outcome of a timer entry. */
  getTimerOutcome(): Outcome {
    return findPrincipalTimer(this.timers)?.outcome ?? createOutcome("success");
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
    const { spawn } = state;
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
      return this.#upgradeGuest(state, action.module, { ...input, limits }, flags);
    }
    if (action.kind === "setController") {
      state.spawn = withController(spawn, action.controller);
      if (action.controller) markControllerQueue(state.deferred, action.controller);
      const queue = state.arrivalQueue;
      if (queue) queue.controllerEnds = findSenderEnds(queue, action.controller);
    } else {
      this.#retireProcess(state);
    }
    return createOutcome("success");
  }

  #retireProcess({ spawn, upgrades }: RunningState): void {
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
    this.hasRetired = true;
  }

  /** Whether an upgrade must distrust `module`. Entries before version 6 ignore the mark. */
  async #lacksMark(module: Hex): Promise<boolean> {
    return this.context.version >= 6 && !(await this.context.loadModule(module)).isMarked;
  }

  /** Whether `exported` has the fields of a script, which the migration of `module` cannot check. */
  async #isExportUnchecked(module: Hex, exported: Uint8Array): Promise<boolean> {
    const prefix = exported.subarray(0, SCRIPT_EXPORT_MARK.length);
    return (
      areBytesEqual(prefix, SCRIPT_EXPORT_MARK) &&
      (await this.context.loadModule(module)).refusesScriptFields
    );
  }

  #upgradeGuest(state: RunningState, module: Hex, input: Input, flags: number): Promise<Outcome> {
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
        const exportedState = concatenateBytes(effects.stateParts);
        if (
          flags & EntryFlag.checkedExport &&
          (await this.#isExportUnchecked(module, exportedState))
        )
          return {
            ...createOutcome("not_upgradable", FIRST_SCRIPT_ENGINE_TEXT),
            fuelUsed: exported.fuelUsed,
          };
        const previousMemory = (await this.context.loadModule(module)).readsPreviousMemory
          ? { initial: state.guest.image, current: (await state.guest.getState()).memory }
          : undefined;
        const migrated = await this.#runAndCommit(
          next,
          TransactionKind.migrate,
          { ...input, previousMemory, needsAcceptance: await this.#lacksMark(state.spawn.module) },
          exportedState,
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
    if (outcome.status === "success" && !this.hasRetired) this.state = state;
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
    this.sentBytes += effects.sentBytes;
    this.hasMovedTimer ||= effects.hasMovedTimer;
    this.hasPastWakeTime ||= effects.hasPastWakeTime;
    if (defaultWakeTime !== undefined) state.timers.defaultWakeTime = defaultWakeTime;
    for (const operation of timerOperations) state.timers.applyOperation(operation);
    this.haveTimersChanged ||= defaultWakeTime !== undefined || timerOperations.length > 0;
    if (effects.isRetiring) this.#retireProcess(state);
    return outcome;
  }

  async #runCall(
    { spawn, guest, timers }: RunningState,
    kind: number,
    { senderKind, sender, payload, wakeTime, limits, needsAcceptance, previousMemory }: Input,
    exportedState = EMPTY_BYTES,
  ): Promise<TransactionResult> {
    const { process, shardCount, spreadShardCount, slot, timestamp } = this.context;
    const result = await guest.runTransaction({
      kind,
      senderKind,
      sender,
      payload,
      spawn,
      process,
      shardCount,
      spreadShardCount,
      slot,
      timestamp,
      firstOutboxIndex: this.outbox.length,
      ...(limits ?? { fuelLimit: spawn.fuelPerMessage, maxStateBytes: 0 }),
      timers: new TimerView(timers),
      wakeTime,
      delay: this.delay,
      version: this.context.version,
      exportedState,
      needsAcceptance,
      previousMemory,
      allowsRetirement: this.allowsRetirement && !limits,
    });
    this.totalFuel += result.outcome.fuelUsed;
    return result;
  }
}
