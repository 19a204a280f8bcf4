/** A process as a function of its log. */

import { ensure, ensureAtMost, ensureEqual } from "../errors.js";
import type { Hex } from "../protocol/bytes.js";
import type { NetworkParameters } from "../protocol/genesis.js";
import {
  getCascadeId,
  getEntryShardCount,
  getEntryVersion,
  getSpreadShardCount,
  getShard,
  hashDelivery,
  type HashedEntry,
  hashLogStart,
  type Timer,
} from "../protocol/message.js";
import type { ExecutionResult, Outcome, ProcessCode } from "../protocol/statements.js";
import { isEarlyCheckpoint } from "./checkpoint-rule.js";
import { Guest } from "./guest.js";
import { PAGE_BYTES } from "./host.js";
import type { CompiledModule } from "./instance.js";
import { EarlyMessages } from "./legacy/early-messages.js";
import { runSlot } from "./order.js";
import { Executor, type SpawnedState } from "./slot.js";
import {
  decodeRootObject,
  hashMemory,
  hashRootObject,
  type ObjectLookup,
  restoreMemory,
  type RootObject,
  type Upgrade,
} from "./state.js";
import { Timers } from "./timers.js";

/** A channel's sequence number saturates here. Only a forged state reaches it. */
const MAX_SEQUENCE = 2n ** 64n - 1n;

/** What execution depends on besides the log. */
export interface Environment {
  networkId: Hex;
  parameters: Pick<NetworkParameters, "shardCount" | "checkpointSlots" | "checkpointFuel">;
  loadModule: (hash: Hex) => Promise<CompiledModule>;
}

/** What a replay shows about the code of a process. */
export interface CodeHistory {
  /** The public key or process id that can change the code, if any can. */
  controller: Hex | null;
  /** The last 1,024. They are part of the state, so they include those before a checkpoint. */
  upgrades: Upgrade[];
  isRetired: boolean;
}

/** Returns a guest with the memory and globals of `spawned`. */
async function restoreGuest(
  { loadModule }: Environment,
  { spawn, pageCount, globals, groups }: NonNullable<RootObject["spawned"]>,
  getObject: ObjectLookup,
): Promise<Guest> {
  const module = await loadModule(spawn.module);
  ensureAtMost("page count of the state", pageCount, module.maximumPages);
  ensureAtMost("initial page count of the module", module.initialPages, pageCount);
  ensureEqual("global count of the state", globals.length, module.mutableGlobalCount);
  const guest = new Guest(module);
  const memory = new Uint8Array(pageCount * PAGE_BYTES);
  memory.set(guest.image);
  guest.restoreState({ memory, globals }, restoreMemory(memory, groups, getObject));
  return guest;
}

export class Process {
  position: RootObject["position"];
  checkpointSlot = 0n;
  /** The message that wakes the process for its earliest timer. */
  timer: Timer | null = null;
  /** The largest of the genesis and the entries. */
  #shardCount: number;
  /** Whether the last entry had version 6, whose rules then apply to queries. */
  #isVersion6 = false;
  #fuelSinceCheckpoint = 0n;
  #executedFuel = 0n;
  #spawned: SpawnedState | undefined;
  #earlyMessages = new EarlyMessages();
  /** The last sequence number for each target shard. */
  #channels = new Map<number, bigint>();

  /** Creates the empty state at slot 0. */
  constructor(
    private readonly environment: Environment,
    readonly id: Hex,
  ) {
    this.#shardCount = environment.parameters.shardCount;
    this.position = {
      slot: 0n,
      logHash: hashLogStart({ networkId: environment.networkId, process: id }),
      timestamp: 0n,
    };
  }

  /** The work that this object has done, in fuel. */
  get spentFuel(): bigint {
    return this.#executedFuel + (this.#spawned?.guest?.rollbackFuel ?? 0n);
  }

  /** Restores the state with `stateRoot` from its objects. */
  static async restoreState(
    environment: Environment,
    stateRoot: Hex,
    getObject: ObjectLookup,
  ): Promise<Process> {
    const root = decodeRootObject(getObject(stateRoot));
    const process = new Process(environment, root.process);
    process.#shardCount = root.shardCount;
    process.#isVersion6 = root.pastSlotCount !== null;
    process.position = root.position;
    process.checkpointSlot = root.checkpointSlot;
    process.#fuelSinceCheckpoint = root.fuelSinceCheckpoint;
    const channels = root.spawned?.channels ?? root.unspawnedChannels;
    process.#channels = new Map(channels.map(({ shard, sequence }) => [shard, sequence]));
    process.#earlyMessages = EarlyMessages.fromRecord(root, getObject);
    if (!root.spawned) return process;

    const { spawn, timer } = root.spawned;
    const wakeTime = timer?.wakeTime ?? null;
    const timers = root.timers
      ? Timers.fromRecord(root.timers, getObject)
      : Object.assign(new Timers(), { defaultWakeTime: wakeTime });
    ensure(timers.findEarliestWakeTime() === wakeTime, "the state's timer is not its earliest one");
    const guest = root.isRetired ? null : await restoreGuest(environment, root.spawned, getObject);
    timers.progress = root.timerProgress;
    timers.pastSlotCount = root.pastSlotCount ?? 0;
    const { upgrades, deferred, arrivalQueue, copyScan } = root;
    process.#spawned = { spawn, guest, timers, upgrades, deferred, arrivalQueue, copyScan };
    process.timer = timer;
    return process;
  }

  /** The hash of the current module; null before the spawn. */
  get module(): Hex | null {
    return this.#spawned?.spawn.module ?? null;
  }

  getCodeHistory(): CodeHistory {
    const { spawn, guest, upgrades = [] } = this.#spawned ?? {};
    return { controller: spawn?.controller ?? null, upgrades, isRetired: guest === null };
  }

  describeCode(): ProcessCode {
    const { controller, isRetired } = this.getCodeHistory();
    const { deferred = [], arrivalQueue } = this.#spawned ?? {};
    const queues = arrivalQueue ? [...deferred, arrivalQueue] : deferred;
    const deferredCount = queues.reduce((count, { start, end }) => count + end - start, 0n);
    return { module: this.module, controller, isRetired, deferredCount };
  }

  async computeStateRoot(): Promise<Hex> {
    const channels = [...this.#channels].map(([shard, sequence]) => ({ shard, sequence }));
    channels.sort((first, second) => first.shard - second.shard);
    const spawned = this.#spawned;
    return hashRootObject({
      process: this.id,
      shardCount: this.#shardCount,
      pastSlotCount: this.#isVersion6 ? (spawned?.timers.pastSlotCount ?? 0) : null,
      position: this.position,
      checkpointSlot: this.checkpointSlot,
      fuelSinceCheckpoint: this.#fuelSinceCheckpoint,
      spawned: spawned
        ? {
            ...(await exportGuest(spawned.guest)),
            spawn: spawned.spawn,
            timer: this.timer,
            channels,
          }
        : null,
      unspawnedChannels: spawned ? [] : channels,
      timers: spawned?.timers.toRecord() ?? null,
      deferred: spawned?.deferred ?? [],
      arrivalQueue: spawned?.arrivalQueue ?? null,
      copyScan: spawned?.copyScan ?? null,
      timerProgress: spawned?.timers.progress ?? null,
      ...this.#earlyMessages.toRecord(),
      ...this.getCodeHistory(),
    });
  }

  /** Executes the next slot. */
  async applyEntry(entry: HashedEntry): Promise<ExecutionResult> {
    const { slot, logHash, timestamp, messageId } = entry;
    ensureEqual("slot of the next entry", slot, this.position.slot + 1n);
    ensureEqual("previous log hash of the next entry", entry.previous, this.position.logHash);
    const previousTimestamp = this.position.timestamp;
    this.position = { slot, logHash, timestamp };
    const version = getEntryVersion(entry.flags);
    this.#isVersion6 = version === 6;
    this.#shardCount = Math.max(this.#shardCount, getEntryShardCount(entry.flags) ?? 0);
    const executor = this.#createExecutor(version, getSpreadShardCount(entry.flags));
    const outcome = await runSlot(executor, entry, this.#earlyMessages);
    this.#commitSlot(executor);
    const cascade = getCascadeId(entry);
    const outbox = executor.outbox.map(({ target, body }, outboxIndex) => {
      const lastSequence = this.#channels.get(getShard(target)) ?? 0n;
      const sequence = lastSequence < MAX_SEQUENCE ? lastSequence + 1n : MAX_SEQUENCE;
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
      (executor.hasRetired && version >= 6 && this.checkpointSlot > 0n) ||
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
      timers: executor.timers,
      events: executor.events,
    };
  }

  /** Runs the guest's query handler, and discards its effects. */
  runQuery(payload: Uint8Array): Promise<Outcome> {
    return this.#createExecutor(this.#isVersion6 ? 6 : 3).runQuery(payload);
  }

  #createExecutor(version: number, spreadShardCount = 0): Executor {
    const { loadModule } = this.environment;
    const { slot, timestamp } = this.position;
    return new Executor(
      {
        process: this.id,
        shardCount: this.#shardCount,
        spreadShardCount,
        slot,
        timestamp,
        version,
        loadModule,
      },
      this.#spawned,
    );
  }

  #commitSlot({ state, totalFuel, haveTimersChanged }: Executor): void {
    if (state !== this.#spawned) {
      this.#executedFuel = this.spentFuel;
      this.#earlyMessages = new EarlyMessages();
    }
    this.#spawned = state;
    if (state?.deferred.length === 0) state.copyScan = null;
    this.#fuelSinceCheckpoint += totalFuel;
    this.#executedFuel += totalFuel;
    if (!haveTimersChanged) return;
    const wakeTime = state?.timers.findEarliestWakeTime() ?? null;
    this.timer =
      wakeTime === null ? null : { target: this.id, sourceSlot: this.position.slot, wakeTime };
  }

  async #getPageCount(): Promise<number> {
    const state = await this.#spawned?.guest?.getState();
    return (state?.memory.length ?? 0) / PAGE_BYTES;
  }
}

async function exportGuest(guest: Guest | null) {
  if (!guest) return { pageCount: 0, globals: [], groups: [] };
  const { memory, globals } = await guest.getState();
  return {
    pageCount: memory.length / PAGE_BYTES,
    globals,
    groups: hashMemory(memory, guest.image, guest.redundantOffsets),
  };
}
