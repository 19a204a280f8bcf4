/**
 * Rollback for an engine that cannot track dirty pages.
 *
 * Copying the memory before every transaction would dominate a replay. A guest instead keeps a
 * snapshot and a redo log of the transactions that succeeded since. A rollback restores the
 * snapshot and runs them again, which is exact because execution is deterministic.
 */

import { type Transaction, TransactionKind } from "./host.js";
import {
  type CompiledModule,
  type GuestState,
  Instance,
  StackExhaustionError,
  type TransactionResult,
} from "./instance.js";
import { CHUNK_BYTES, isImageChunk } from "./state.js";

/** The redo log's memory is bounded by this, or by the guest's memory if that is larger. */
const MIN_REDO_LOG_BYTES = 4 << 20;
const TRANSACTION_OVERHEAD_BYTES = 512;
/** The price of `memory.copy`. */
const BYTES_PER_FUEL = 8;
/** Interpreted fuel counts this many times against the budget of a replay. */
const INTERPRETER_FUEL_FACTOR = 500n;

function rethrowOtherError(error: unknown): undefined {
  if (!(error instanceof StackExhaustionError)) throw error;
}

export class Guest {
  /** The memory right after instantiation. */
  readonly image: Uint8Array;
  /** The fuel equivalent of the rollbacks, comparisons and interpretation so far, which a replay counts against its budget. */
  rollbackFuel = 0n;
  /** The chunks that a forged state holds although they equal the image, until a commit changes them. */
  redundantOffsets = new Set<number>();
  /** The globals of a restored state until the first commit, with any bits beyond their types. */
  #restoredGlobals: bigint[] | undefined;
  #instance: Instance;
  #snapshot: GuestState;
  #redoLog: Transaction[] = [];
  #redoLogBytes = 0;
  /** Whether the instance holds writes that must be discarded before its next use. */
  #needsRollback = false;

  constructor(readonly module: CompiledModule) {
    this.#instance = new Instance(module);
    this.image = this.#instance.memory.slice();
    this.#snapshot = { memory: this.image, globals: this.#instance.readGlobals() };
  }

  /** Sets the state of a guest that has run no transaction. */
  restoreState(state: GuestState, redundantOffsets: Set<number>): void {
    this.redundantOffsets = redundantOffsets;
    this.#restoredGlobals = state.globals;
    this.#snapshot = state;
    this.#instance.writeState(state);
  }

  /** Returns the committed state. Its memory is valid until the next transaction. */
  async getState(): Promise<GuestState> {
    if (this.#needsRollback) await this.#rollBack();
    const globals = this.#restoredGlobals ?? this.#instance.readGlobals();
    return { memory: this.#instance.memory, globals };
  }

  /** Runs `transaction`, and commits it if it succeeds and is neither a query nor an export. */
  async runTransaction(transaction: Transaction): Promise<TransactionResult> {
    if (this.#needsRollback) await this.#rollBack();
    const compiledResult = await this.#instance
      .runTransaction(transaction)
      .catch(rethrowOtherError);
    const result = compiledResult ?? (await this.#interpretTransaction(transaction));
    const { kind, payload, exportedState, previousMemory } = transaction;
    if (!result.effects || kind === TransactionKind.query || kind === TransactionKind.export) {
      this.#needsRollback = true;
      return result;
    }
    this.#restoredGlobals = undefined;
    if (this.redundantOffsets.size > 0) this.#updateRedundantOffsets();
    this.#redoLog.push(transaction);
    this.#redoLogBytes += TRANSACTION_OVERHEAD_BYTES + payload.length + exportedState.length;
    this.#redoLogBytes += previousMemory
      ? previousMemory.initial.length + previousMemory.current.length
      : 0;
    const maxRedoLogBytes = Math.max(MIN_REDO_LOG_BYTES, this.#snapshot.memory.length);
    // A rollback repeats transactions in compiled code.
    if (!compiledResult || this.#redoLogBytes > maxRedoLogBytes) this.#takeSnapshot();
    return result;
  }

  async #interpretTransaction(transaction: Transaction): Promise<TransactionResult> {
    await this.#rollBack();
    const result = await this.#instance.runTransaction(transaction, true);
    this.rollbackFuel += result.outcome.fuelUsed * INTERPRETER_FUEL_FACTOR;
    return result;
  }

  #updateRedundantOffsets(): void {
    const { memory } = this.#instance;
    this.rollbackFuel += BigInt((this.redundantOffsets.size * CHUNK_BYTES) / BYTES_PER_FUEL);
    for (const offset of this.redundantOffsets)
      if (!isImageChunk(memory, this.image, offset)) this.redundantOffsets.delete(offset);
  }

  #takeSnapshot(): void {
    this.#snapshot = {
      memory: this.#instance.memory.slice(),
      globals: this.#instance.readGlobals(),
    };
    this.#redoLog = [];
    this.#redoLogBytes = 0;
  }

  async #repeatRedoLog(isInterpreted: boolean): Promise<void> {
    // A WebAssembly memory cannot shrink.
    if (this.#instance.memory.length > this.#snapshot.memory.length)
      this.#instance = new Instance(this.module);
    this.#instance.writeState(this.#snapshot);
    for (const transaction of this.#redoLog) {
      const { outcome } = await this.#instance.runTransaction(transaction, isInterpreted);
      if (isInterpreted) this.rollbackFuel += outcome.fuelUsed * INTERPRETER_FUEL_FACTOR;
    }
  }

  async #rollBack(): Promise<void> {
    const snapshotBytes = this.#snapshot.memory.length;
    // A transaction that just fitted the stack may not fit again.
    await this.#repeatRedoLog(false).catch((error: unknown) => {
      rethrowOtherError(error);
      return this.#repeatRedoLog(true);
    });
    // With a new snapshot, no transaction runs more than twice.
    if (this.#redoLog.length > 0) this.#takeSnapshot();
    this.rollbackFuel += BigInt(snapshotBytes / BYTES_PER_FUEL);
    this.#needsRollback = false;
  }
}
