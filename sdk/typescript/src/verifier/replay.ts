/** Replay of certified entries under a fuel budget. */

import { ensure, ensureEqual, ResourceError } from "../errors.js";
import type { OptionSchema } from "../options.js";
import type { Hex } from "../protocol/bytes.js";
import { hashObject } from "../protocol/hash.js";
import type { HashedEntry, Timer } from "../protocol/message.js";
import type { Conviction, Registry } from "../protocol/registry.js";
import type { ExecutionResult } from "../protocol/statements.js";
import { type CompiledModule, compileModule } from "../vm/instance.js";
import type { Environment, Process } from "../vm/process.js";

export const DEFAULT_MAX_FUEL = 100_000_000_000n;

export interface Progress {
  phase: "signatures" | "replay";
  completed: number;
  total: number;
}

export interface ReplayedSlot {
  entry: HashedEntry;
  result: ExecutionResult;
  /** The process's module after the slot; null if it is not spawned. */
  module: Hex | null;
  /** The message that would wake the process after the slot. */
  timer: Timer | null;
}

export interface ReplayOptions {
  /** The fuel after which the replay of a process ends with a `ResourceError`. Default: 10^11. */
  maxFuel?: bigint;
  /** The `convictions` of the reader's registry. Those that a file lacks apply to the states that it trusts. */
  knownConvictions?: readonly Conviction[];
  onProgress?: (progress: Progress) => void;
  /** Receives each slot's result. It is verified only once the whole verification succeeds. */
  onResult?: (result: ExecutionResult) => void;
  /** Like `onResult`, with the slot's entry and module. */
  onSlot?: (slot: ReplayedSlot) => void;
  /** Receives the bytes of each module that a replay loads, after the check of their hash. */
  onModule?: (hash: Hex, bytes: Uint8Array) => void;
}

export const REPLAY_OPTIONS: OptionSchema<ReplayOptions> = {
  maxFuel: "a bigint",
  knownConvictions: "an array",
  onProgress: "a function",
  onResult: "a function",
  onSlot: "a function",
  onModule: "a function",
};

/** Returns an environment that checks, rewrites and compiles the modules from `getModule`. */
export function createEnvironment(
  registry: Registry,
  getModule: (hash: Hex) => Uint8Array | Promise<Uint8Array>,
  { onModule }: ReplayOptions = {},
): Environment {
  const modules = new Map<Hex, CompiledModule>();
  const loadModule = async (hash: Hex) => {
    let module = modules.get(hash);
    if (!module) {
      ensure(registry.hasModule(hash), `module ${hash} is not in the registry`);
      const bytes = await getModule(hash);
      ensureEqual("module hash", hashObject(bytes), hash);
      module = await compileModule(bytes);
      modules.set(hash, module);
      onModule?.(hash, bytes);
    }
    return module;
  };
  return { networkId: registry.networkId, parameters: registry.genesis.parameters, loadModule };
}

/** Applies `entries` to `process`, and returns the result of the last one. */
export async function replayEntries(
  process: Process,
  entries: HashedEntry[],
  options: ReplayOptions,
): Promise<ExecutionResult | undefined> {
  const { maxFuel = DEFAULT_MAX_FUEL, onProgress, onResult, onSlot } = options;
  let result: ExecutionResult | undefined;
  for (const [index, entry] of entries.entries()) {
    if (process.spentFuel > maxFuel) {
      throw new ResourceError(
        `replay used ${process.spentFuel} fuel before slot ${entry.slot}, above maxFuel ${maxFuel}`,
      );
    }
    result = await process.applyEntry(entry);
    onResult?.(result);
    onSlot?.({ entry, result, module: process.module, timer: process.timer });
    onProgress?.({ phase: "replay", completed: index + 1, total: entries.length });
  }
  return result;
}
