/** The rules of one slot: which transactions run, and what each does to the state. */

import {
  type Body,
  type ControlAction,
  type Spawn,
  statusCodec,
  withController,
} from "../protocol/body.js";
import { concatenateBytes, EMPTY_BYTES, encodePayload, type Hex } from "../protocol/bytes.js";
import { bytes, defineStruct, encode } from "../protocol/codec.js";
import { type HashedEntry, MAX_FUEL_PER_MESSAGE } from "../protocol/message.js";
import {
  findPrincipalTimer,
  type FiredTimer,
  MAX_EVENTS_PER_CALL,
  type Outcome,
  type ProcessEvent,
} from "../protocol/statements.js";
import { Guest } from "./guest.js";
import { MAX_OUTBOX_MESSAGES, SenderKind, type Transaction, TransactionKind } from "./host.js";
import type { CompiledModule, TransactionResult } from "./instance.js";
import { MAX_LISTED_UPGRADE_COUNT, type Upgrade } from "./state.js";
import { Timers, TimerView } from "./timers.js";

/** A slot fires no further timer once its outputs, events and payloads have this many bytes. */
const MAX_TIMER_BATCH_BYTES = 1 << 20;
const replyPrefixCodec = defineStruct({ status: statusCodec, attachment: bytes });

type Input = Pick<Transaction, "senderKind" | "sender" | "payload">;
const NO_SENDER = { senderKind: SenderKind.none, sender: "" };

/** The part of the state that exists once a spawn has succeeded. */
export interface SpawnedState {
  /** With the current module and controller. */
  spawn: Spawn;
  /** Null after retirement. */
  guest: Guest | null;
  timers: Timers;
  upgrades: Upgrade[];
}

type RunningState = SpawnedState & { guest: Guest };

function isRunning(state: SpawnedState): state is RunningState {
  return state.guest !== null;
}

export interface SlotContext extends Pick<
  Transaction,
  "process" | "shardCount" | "slot" | "timestamp"
> {
  loadModule: (hash: Hex) => Promise<CompiledModule>;
}

function createOutcome(status: Outcome["status"], text = ""): Outcome {
  return { status, fuelUsed: 0n, output: encodePayload(text) };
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

  constructor(
    private readonly context: SlotContext,
    public state: SpawnedState | undefined,
  ) {}

  /** Fires the due timers, then handles the message of `entry`. */
  async runSlot({ message, isModuleMissing }: HashedEntry): Promise<Outcome> {
    const wakeTime = this.state?.timers.findEarliestWakeTime() ?? null;
    if (wakeTime !== null && wakeTime <= this.context.timestamp) await this.#fireTimers();
    if (message.kind === "timer")
      return findPrincipalTimer(this.timers)?.outcome ?? createOutcome("success");
    const { payload, replyRequest } = message.body;
    const input =
      message.kind === "client"
        ? { senderKind: SenderKind.key, sender: message.sender, payload }
        : { senderKind: SenderKind.process, sender: message.source, payload };
    const outcome = await this.#handleMessage(message.body, input, isModuleMissing);
    const { status, output } = outcome;
    if (
      message.kind === "delivery" &&
      replyRequest &&
      !(replyRequest.isFailureOnly && status === "success")
    ) {
      const action = { kind: "reply", status, attachment: replyRequest.attachment } as const;
      this.outbox.push({ target: message.source, body: { spawn: null, action, payload: output } });
    }
    return outcome;
  }

  async runQuery(payload: Uint8Array): Promise<Outcome> {
    if (!this.state) return createOutcome("not_spawned");
    if (!isRunning(this.state)) return createOutcome("retired");
    return (await this.#runCall(this.state, TransactionKind.query, { ...NO_SENDER, payload }))
      .outcome;
  }

  async #fireTimers(): Promise<void> {
    const { state } = this;
    if (!state || !isRunning(state)) return;
    let resultBytes = 0;
    for (const id of state.timers.listDueTimers(this.context.timestamp)) {
      const payload = state.timers.takeTimer(id);
      if (!payload) continue;
      this.haveTimersChanged = true;
      const [firstMessage, firstEvent] = [this.outbox.length, this.events.length];
      const outcome = await this.#runAndCommit(state, TransactionKind.timer, {
        ...NO_SENDER,
        payload,
      });
      resultBytes += payload.length + outcome.output.length;
      this.timers.push({
        wakeTime: id.wakeTime,
        payload,
        outcome,
        messageCount: this.outbox.length - firstMessage,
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
  }

  async #handleMessage(
    { spawn, action }: Body,
    input: Input,
    isModuleMissing: boolean,
  ): Promise<Outcome> {
    const { state } = this;
    if (!state) {
      if (!spawn) return createOutcome("not_spawned");
      if (isModuleMissing) return createOutcome("module_missing");
      return this.#startGuest({ spawn, timers: new Timers(), upgrades: [] }, (next) =>
        this.#runAndCommit(next, TransactionKind.init, input),
      );
    }
    if (!isRunning(state)) return createOutcome("retired");
    if (spawn) return createOutcome("already_spawned");
    if (!action) return this.#runAndCommit(state, TransactionKind.message, input);
    if (action.kind !== "reply") return this.#handleControl(state, action, input, isModuleMissing);
    const payload = concatenateBytes([encode(replyPrefixCodec, action), input.payload]);
    return this.#runAndCommit(state, TransactionKind.reply, { ...input, payload });
  }

  async #handleControl(
    state: RunningState,
    action: ControlAction,
    input: Input,
    isModuleMissing: boolean,
  ): Promise<Outcome> {
    const { spawn, upgrades } = state;
    if (!spawn.controller) return createOutcome("unauthorized", "the process is immutable");
    if (spawn.controller !== input.sender)
      return createOutcome("unauthorized", "the sender is not the controller");
    if (action.kind === "upgrade")
      return isModuleMissing
        ? createOutcome("module_missing")
        : this.#upgradeGuest(state, action.module, input);
    if (action.kind === "setController") {
      state.spawn = withController(spawn, action.controller);
    } else {
      this.state = {
        spawn: withController(spawn, null),
        guest: null,
        timers: new Timers(),
        upgrades,
      };
      this.haveTimersChanged = true;
    }
    return createOutcome("success");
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
          input,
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
    if (defaultWakeTime !== undefined) state.timers.defaultWakeTime = defaultWakeTime;
    for (const operation of timerOperations) state.timers.applyOperation(operation);
    this.haveTimersChanged ||= defaultWakeTime !== undefined || timerOperations.length > 0;
    return outcome;
  }

  async #runCall(
    { spawn, guest, timers }: RunningState,
    kind: number,
    { senderKind, sender, payload }: Input,
    exportedState = EMPTY_BYTES,
  ): Promise<TransactionResult> {
    const { process, shardCount, slot, timestamp } = this.context;
    const isUpgrade = kind === TransactionKind.export || kind === TransactionKind.migrate;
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
      fuelLimit: isUpgrade ? MAX_FUEL_PER_MESSAGE : spawn.fuelPerMessage,
      timers: new TimerView(timers),
      exportedState,
    });
    this.totalFuel += result.outcome.fuelUsed;
    return result;
  }
}
