/** A process as a function of its log. */

import { ensureAtMost, ensureEqual } from "../errors.js";
import { EMPTY_BYTES, encodePayload, type Hex } from "../protocol/bytes.js";
import type { NetworkParameters } from "../protocol/genesis.js";
import {
  type Body,
  getCascadeId,
  getShard,
  hashDelivery,
  type HashedEntry,
  hashLogStart,
  type Spawn,
  type Timer,
} from "../protocol/message.js";
import type { ExecutionResult, FiredTimer, Outcome } from "../protocol/statements.js";
import { isEarlyCheckpoint } from "./checkpoint-rule.js";
import { Guest } from "./guest.js";
import { SenderKind, type Transaction, TransactionKind } from "./host.js";
import { type CompiledModule, PAGE_BYTES } from "./instance.js";
import {
  decodeRootObject,
  hashMemory,
  hashRootObject,
  type ObjectLookup,
  restoreMemory,
  type RootObject,
} from "./state.js";

/** What execution depends on besides the log. */
export interface Environment {
  networkId: Hex;
  parameters: Pick<NetworkParameters, "shardCount" | "checkpointSlots" | "checkpointFuel">;
  loadModule: (hash: Hex) => Promise<CompiledModule>;
}

type Input = Pick<Transaction, "senderKind" | "sender" | "payload">;
const NO_INPUT: Input = { senderKind: SenderKind.none, sender: "", payload: EMPTY_BYTES };

interface SpawnedGuest {
  spawn: Spawn;
  guest: Guest;
}

function createOutcome(status: Outcome["status"], text = ""): Outcome {
  return { status, fuelUsed: 0n, output: encodePayload(text) };
}

export class Process {
  position: RootObject["position"];
  checkpointSlot = 0n;
  timer: Timer | null = null;
  #fuelSinceCheckpoint = 0n;
  #executedFuel = 0n;
  #spawned: SpawnedGuest | undefined;
  /** The last sequence number for each target shard. */
  #channels = new Map<number, bigint>();
  /** The messages of the slot that is being applied. */
  #outbox: { target: Hex; body: Body }[] = [];

  /** Creates the empty state at slot 0. */
  constructor(
    private readonly environment: Environment,
    readonly id: Hex,
  ) {
    this.position = {
      slot: 0n,
      logHash: hashLogStart({ networkId: environment.networkId, process: id }),
      timestamp: 0n,
    };
  }

  /** The work that this object has done, in fuel. */
  get spentFuel(): bigint {
    return this.#executedFuel + (this.#spawned?.guest.rollbackFuel ?? 0n);
  }

  /** Restores the state with `stateRoot` from its objects. */
  static async restoreState(
    environment: Environment,
    stateRoot: Hex,
    getObject: ObjectLookup,
  ): Promise<Process> {
    const root = decodeRootObject(getObject(stateRoot));
    ensureEqual("shard count of the state", root.shardCount, environment.parameters.shardCount);
    const process = new Process(environment, root.process);
    process.position = root.position;
    process.checkpointSlot = root.checkpointSlot;
    process.#fuelSinceCheckpoint = root.fuelSinceCheckpoint;
    if (!root.spawned) return process;

    const { spawn, pageCount, globals, timer, channels, groups } = root.spawned;
    const module = await environment.loadModule(spawn.module);
    ensureAtMost("page count of the state", pageCount, module.maximumPages);
    ensureAtMost("initial page count of the module", module.initialPages, pageCount);
    ensureEqual("global count of the state", globals.length, module.mutableGlobalCount);
    const guest = new Guest(module);
    const memory = new Uint8Array(pageCount * PAGE_BYTES);
    memory.set(guest.image);
    restoreMemory(memory, groups, getObject);
    guest.restoreState({ memory, globals });
    process.#spawned = { spawn, guest };
    process.#channels = new Map(channels.map(({ shard, sequence }) => [shard, sequence]));
    process.timer = timer;
    return process;
  }

  async computeStateRoot(): Promise<Hex> {
    return hashRootObject({
      process: this.id,
      shardCount: this.environment.parameters.shardCount,
      position: this.position,
      checkpointSlot: this.checkpointSlot,
      fuelSinceCheckpoint: this.#fuelSinceCheckpoint,
      spawned: this.#spawned ? await this.#exportGuest(this.#spawned) : null,
    });
  }

  /** Executes the next slot. */
  async applyEntry(entry: HashedEntry): Promise<ExecutionResult> {
    const { slot, logHash, timestamp, messageId } = entry;
    ensureEqual("slot of the next entry", slot, this.position.slot + 1n);
    ensureEqual("previous log hash of the next entry", entry.previous, this.position.logHash);
    const previousTimestamp = this.position.timestamp;
    this.position = { slot, logHash, timestamp };
    const timers = await this.#fireTimers();
    const outcome =
      (await this.#handleMessage(entry)) ?? timers[0]?.outcome ?? createOutcome("success");
    const cascade = getCascadeId(entry);
    const outbox = this.#outbox.splice(0).map(({ target, body }, outboxIndex) => {
      const sequence = (this.#channels.get(getShard(target)) ?? 0n) + 1n;
      this.#channels.set(getShard(target), sequence);
      return {
        target,
        messageId: hashDelivery({
          source: this.id,
          sourceSlot: slot,
          outboxIndex,
          target,
          sequence,
          cascade,
          body,
        }),
      };
    });
    const { checkpointSlots, checkpointFuel } = this.environment.parameters;
    const slotsSinceCheckpoint = slot - this.checkpointSlot;
    const timing = { slotsSinceCheckpoint, previousTimestamp, timestamp };
    if (
      slotsSinceCheckpoint >= checkpointSlots ||
      this.#fuelSinceCheckpoint >= checkpointFuel ||
      (await isEarlyCheckpoint(this.id, timing, () => this.#getPageCount()))
    ) {
      this.checkpointSlot = slot;
      this.#fuelSinceCheckpoint = 0n;
    }
    return {
      process: this.id,
      slot,
      logHash,
      messageId,
      cascade,
      outcome,
      outbox,
      timers,
      events: [],
    };
  }

  /** Runs the guest's query handler, and discards its effects. */
  async runQuery(payload: Uint8Array): Promise<Outcome> {
    if (!this.#spawned) return createOutcome("not_spawned");
    return this.#runTransaction(this.#spawned, TransactionKind.query, { ...NO_INPUT, payload });
  }

  async #getPageCount(): Promise<number> {
    const state = await this.#spawned?.guest.getState();
    return (state?.memory.length ?? 0) / PAGE_BYTES;
  }

  async #exportGuest({ spawn, guest }: SpawnedGuest): Promise<RootObject["spawned"]> {
    const { memory, globals } = await guest.getState();
    const channels = [...this.#channels].map(([shard, sequence]) => ({ shard, sequence }));
    channels.sort((first, second) => first.shard - second.shard);
    return {
      spawn,
      pageCount: memory.length / PAGE_BYTES,
      globals,
      timer: this.timer,
      channels,
      groups: hashMemory(memory, guest.image),
    };
  }

  async #fireTimers(): Promise<FiredTimer[]> {
    if (!this.#spawned || !this.timer || this.timer.wakeTime > this.position.timestamp) return [];
    const { wakeTime } = this.timer;
    this.timer = null;
    const outcome = await this.#runTransaction(this.#spawned, TransactionKind.timer, NO_INPUT);
    return [
      { wakeTime, payload: EMPTY_BYTES, outcome, messageCount: this.#outbox.length, eventCount: 0 },
    ];
  }

  /** Returns undefined for a timer entry, which has no transaction of its own. */
  async #handleMessage({ message, isModuleMissing }: HashedEntry): Promise<Outcome | undefined> {
    if (message.kind === "timer") return undefined;
    const { spawn, payload } = message.body;
    const input =
      message.kind === "client"
        ? { senderKind: SenderKind.key, sender: message.sender, payload }
        : { senderKind: SenderKind.process, sender: message.source, payload };
    if (this.#spawned) {
      return spawn
        ? createOutcome("already_spawned")
        : this.#runTransaction(this.#spawned, TransactionKind.message, input);
    }
    if (!spawn) return createOutcome("not_spawned");
    return isModuleMissing ? createOutcome("module_missing") : this.#spawnGuest(spawn, input);
  }

  async #spawnGuest(spawn: Spawn, input: Input): Promise<Outcome> {
    const module = await this.environment.loadModule(spawn.module);
    if (module.initialPages > spawn.memoryPages)
      return createOutcome("limit_exceeded", "initial memory too large");
    const spawned = { spawn, guest: new Guest(module) };
    const outcome = await this.#runTransaction(spawned, TransactionKind.init, input);
    if (outcome.status === "success") this.#spawned = spawned;
    return outcome;
  }

  async #runTransaction(
    { spawn, guest }: SpawnedGuest,
    kind: number,
    { senderKind, sender, payload }: Input,
  ): Promise<Outcome> {
    const { outcome, effects } = await guest.runTransaction({
      kind,
      senderKind,
      sender,
      payload,
      spawn,
      process: this.id,
      shardCount: this.environment.parameters.shardCount,
      slot: this.position.slot,
      timestamp: this.position.timestamp,
      firstOutboxIndex: this.#outbox.length,
    });
    if (kind === TransactionKind.query) return outcome;
    this.#fuelSinceCheckpoint += outcome.fuelUsed;
    this.#executedFuel += outcome.fuelUsed;
    if (effects) this.#outbox.push(...effects.outbox);
    if (effects?.timer !== undefined) this.timer = effects.timer;
    return outcome;
  }
}
