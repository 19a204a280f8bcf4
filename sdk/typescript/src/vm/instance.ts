/** Runs transactions on the host's WebAssembly engine. */

import { describeError, ResourceError } from "../errors.js";
import { ModuleInterface } from "../interface/interface.js";
import { concatenateBytes, EMPTY_BYTES } from "../protocol/bytes.js";
import type { Outcome } from "../protocol/statements.js";
import {
  createImports,
  HostCall,
  HostCallError,
  PAGE_BYTES,
  type Transaction,
  TransactionKind,
} from "./host.js";
import { Interpreter, type StateExports } from "./interpreter.js";
import { rewriteModule, type RewrittenModule } from "./rewrite.js";
import { refusesScriptFields } from "./script-source.js";

const STACK_UNITS = 65_536;
const LARGER_STACK_ADVICE =
  "; use `veract verify`, or a Node.js Worker with resourceLimits.stackSizeMb = 32";

export interface CompiledModule extends RewrittenModule {
  compiled: WebAssembly.Module;
  /** Undefined if the module has no valid description. */
  moduleInterface: ModuleInterface | undefined;
  refusesScriptFields: boolean;
  readsPreviousMemory: boolean;
}

/** A guest's memory and mutable globals. */
export interface GuestState {
  memory: Uint8Array;
  globals: bigint[];
}

export interface TransactionResult {
  outcome: Outcome;
  /** Present only after a success. */
  effects?: HostCall;
}

/** Compiled code has exhausted the stack of the engine. The interpreter has no such limit. */
export class StackExhaustionError extends ResourceError {}

type GuestFunction = (...values: number[]) => void | Promise<void>;

interface GuestExports extends StateExports {
  "veract:start"?: GuestFunction;
  veract_handle: GuestFunction;
}

/**
 * Rewrites and compiles a module as it was uploaded. Storage has validated every module in the
 * registry, so a failure here is a limit of this engine or SDK version and says nothing about a log.
 */
export async function compileModule(module: Uint8Array): Promise<CompiledModule> {
  try {
    const rewritten = rewriteModule(module);
    const moduleInterface = findValidInterface(module);
    const compiled = await WebAssembly.compile(rewritten.bytes);
    const readsPreviousMemory = WebAssembly.Module.imports(compiled).some(
      ({ name }) => name === "read_previous_memory",
    );
    return {
      ...rewritten,
      moduleInterface,
      refusesScriptFields: refusesScriptFields(module),
      readsPreviousMemory,
      compiled,
    };
  } catch (error) {
    throwHostFailure(error);
  }
}

/** A module that was stored before uploads checked descriptions may have an invalid one. */
function findValidInterface(module: Uint8Array): ModuleInterface | undefined {
  try {
    return ModuleInterface.fromModule(module);
  } catch {
    return undefined;
  }
}

function throwHostFailure(cause: unknown): never {
  throw new ResourceError(`the WebAssembly engine failed: ${describeError(cause)}`, {
    cause,
  });
}

/**
 * Runs `guestFunction` on a stack of its own if the engine has promise integration. The stack of a
 * Chromium worker is too small for `STACK_UNITS`, and that one is twice as large.
 */
function bindSeparateStack(guestFunction: GuestFunction): GuestFunction {
  const engine = WebAssembly as { promising?: (wrapped: GuestFunction) => GuestFunction };
  return engine.promising?.(guestFunction) ?? guestFunction;
}

/** An instance without rollback: a failed transaction leaves its writes in the memory. */
export class Instance {
  readonly #exports: GuestExports;
  readonly #callStart: GuestFunction | undefined;
  readonly #callHandler: GuestFunction;
  /** Guest code runs only inside `runTransaction`, which sets this first. */
  #call!: HostCall;
  readonly #imports = createImports(() => this.#call);
  #interpreter: Interpreter | undefined;

  constructor(readonly module: CompiledModule) {
    try {
      this.#exports = new WebAssembly.Instance(module.compiled, this.#imports)
        .exports as unknown as GuestExports;
    } catch (error) {
      throwHostFailure(error);
    }
    const start = this.#exports["veract:start"];
    this.#callStart = start && bindSeparateStack(start);
    this.#callHandler = bindSeparateStack(this.#exports.veract_handle);
  }

  /** A view of the live memory, valid until the next transaction. */
  get memory(): Uint8Array {
    return new Uint8Array(this.#exports.memory.buffer);
  }

  readGlobals(): bigint[] {
    return Array.from({ length: this.module.mutableGlobalCount }, (_, ordinal) =>
      BigInt.asUintN(64, this.#exports["veract:get_global"](ordinal)),
    );
  }

  /** Overwrites the state. `memory` is at least as large as the current memory. */
  writeState({ memory, globals }: GuestState): void {
    const addedPages = (memory.length - this.memory.length) / PAGE_BYTES;
    if (addedPages > 0) this.#exports.memory.grow(addedPages);
    this.memory.set(memory);
    globals.forEach((bits, ordinal) => this.#exports["veract:set_global"](ordinal, bits));
  }

  async runTransaction(
    transaction: Transaction,
    isInterpreted = false,
  ): Promise<TransactionResult> {
    const exports = this.#exports;
    const limit = transaction.fuelLimit;
    const call = (this.#call = new HostCall(transaction, exports.memory));
    exports["veract:fuel"].value = limit;
    exports["veract:stack"].value = STACK_UNITS;
    exports["veract:page_limit"].value = Math.min(
      transaction.spawn.memoryPages,
      this.module.maximumPages,
    );
    const failure = await this.#callGuest(transaction, isInterpreted);
    const fuelUsed = limit - exports["veract:fuel"].value + BigInt(call.hostFuel);
    if (fuelUsed > limit)
      return { outcome: { status: "out_of_fuel", fuelUsed: limit, output: EMPTY_BYTES } };
    if (failure) return { outcome: { status: failure.status, fuelUsed, output: failure.output } };
    return {
      outcome: { status: "success", fuelUsed, output: concatenateBytes(call.outputParts) },
      effects: call,
    };
  }

  #bindInterpreter(name: string): GuestFunction {
    const interpreter = (this.#interpreter ??= new Interpreter(
      this.module.bytes,
      this.#exports,
      this.#imports,
    ));
    return (...values) => interpreter.callExport(name, values);
  }

  /** Returns the failure, or undefined if the guest returned. */
  async #callGuest(
    { kind, payload }: Transaction,
    isInterpreted: boolean,
  ): Promise<Omit<Outcome, "fuelUsed"> | undefined> {
    const exports = this.#exports;
    const callStart =
      isInterpreted && this.#callStart ? this.#bindInterpreter("veract:start") : this.#callStart;
    const callHandler = isInterpreted ? this.#bindInterpreter("veract_handle") : this.#callHandler;
    try {
      if (kind === TransactionKind.init || kind === TransactionKind.migrate) await callStart?.();
      await callHandler(kind, payload.length);
      this.#call.checkTransfer();
      return undefined;
    } catch (error) {
      if (error instanceof HostCallError) return error;
      // Engines report the exhaustion of their own stack as a RangeError or InternalError.
      if (error instanceof Error && ["RangeError", "InternalError"].includes(error.name)) {
        const message = `the WebAssembly engine failed: ${error.message}${LARGER_STACK_ADVICE}`;
        throw new StackExhaustionError(message, { cause: error });
      }
      if (!(error instanceof WebAssembly.RuntimeError)) throwHostFailure(error);
      if (exports["veract:page_limit"].value === -1) throwHostFailure("out of memory");
      return {
        status: exports["veract:stack"].value < 0 ? "stack_overflow" : "trapped",
        output: EMPTY_BYTES,
      };
    }
  }
}
