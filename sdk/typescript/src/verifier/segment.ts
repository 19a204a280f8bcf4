/** Compressed segments: a start state, a module and a run of the log. */

import { Inflate } from "pako";
import { ensure, ensureAtMost, ensureEqual, UnavailableError } from "../errors.js";
import { concatenateBytes, type Hex } from "../protocol/bytes.js";
import { bytes, decode, type Decoded, defineList, defineStruct, u64 } from "../protocol/codec.js";
import { hashObject } from "../protocol/hash.js";
import {
  checkLogPage,
  checkProvenance,
  listSchedulers,
  logPageCodec,
} from "../protocol/log-page.js";
import type { HashedEntry } from "../protocol/message.js";
import type { Registry } from "../protocol/registry.js";
import { type CheckContext, runChecks } from "../protocol/signatures.js";
import type { ExecutionResult, Parent } from "../protocol/statements.js";
import { Process } from "../vm/process.js";
import { type SlotSummary, summarizeSlot } from "./evidence.js";
import { createEnvironment, replayEntries, type ReplayOptions } from "./replay.js";
import { checkUnrevoked, type Dependency, listConvictions } from "./revocation.js";

export const MAX_EXPANDED_BYTES = 1_900_000_000;
const EXPANSION_ALLOWANCE_BYTES = 1 << 26;
const MAX_EXPANSION_RATIO = 64;
const MAX_OBJECT_COUNT = 1 << 17;

export const compressedCodec = defineStruct({ expandedSize: u64, data: bytes });
export const segmentCodec = defineStruct({
  objects: defineList(bytes, MAX_OBJECT_COUNT),
  log: logPageCodec,
});
type Compressed = Decoded<typeof compressedCodec>;

interface SegmentRange {
  process: Hex;
  /** Null for the empty state. */
  start: Parent | null;
  /** The checkpoints that the verdict trusts, directly or through the signers of `start`. */
  dependencies: Dependency[];
  /** The units on whose word the verdict takes `start`. */
  trustedSigners?: number[] | undefined;
  lastSlot: bigint;
  requiresProvenance: boolean;
}

export interface ReplayedSegment {
  process: Process;
  objects: Uint8Array[];
  /** Undefined if the segment has no entries. */
  lastResult: ExecutionResult | undefined;
  entries: HashedEntry[];
  summaries: SlotSummary[];
  /** With provenance, the node that signed each entry's slot. Otherwise it is empty. */
  schedulers: number[];
}

function decompressSegment({ expandedSize, data }: Compressed): Uint8Array {
  const limit = Math.min(
    MAX_EXPANDED_BYTES,
    EXPANSION_ALLOWANCE_BYTES + MAX_EXPANSION_RATIO * data.length,
  );
  ensureAtMost("expanded segment size in bytes", expandedSize, limit);
  // An explicit window size disables the detection of gzip.
  const inflater = new Inflate({ windowBits: 15 }) as Inflate & {
    ended: boolean;
    strm: { total_in: number };
  };
  const chunks: Uint8Array[] = [];
  let size = 0;
  inflater.onData = (chunk: Uint8Array) => {
    size += chunk.length;
    ensureAtMost("decompressed size in bytes", size, expandedSize);
    chunks.push(chunk);
  };
  inflater.push(data, true);
  ensure(
    inflater.ended && !inflater.err,
    `the segment is not a zlib stream: ${inflater.msg || "truncated"}`,
  );
  ensureEqual("length of the zlib stream", inflater.strm.total_in, data.length);
  ensureEqual("decompressed size in bytes", size, Number(expandedSize));
  return concatenateBytes(chunks);
}

async function restoreStart(
  registry: Registry,
  objects: Uint8Array[],
  { process: id, start }: SegmentRange,
  options: ReplayOptions,
): Promise<Process> {
  const objectsByHash = new Map(objects.map((object) => [hashObject(object), object]));
  const getObject = (hash: Hex) => {
    const object = objectsByHash.get(hash);
    ensure(object, `object ${hash} is missing from the segment`);
    return object;
  };
  const environment = createEnvironment(registry, getObject, options);
  if (!start) return new Process(environment, id);
  const process = await Process.restoreState(environment, start.stateRoot, getObject);
  ensureEqual("process of the start state", process.id, id);
  ensureEqual("slot of the start state", process.position.slot, start.slot);
  return process;
}

/** Checks that the segment holds the certified log for `range`, and executes it. */
export async function replaySegment(
  registry: Registry,
  compressed: Compressed,
  range: SegmentRange,
  options: ReplayOptions,
): Promise<ReplayedSegment> {
  const { objects, log } = decode(segmentCodec, decompressSegment(compressed));
  for (const dependency of range.dependencies)
    await checkUnrevoked(registry, objects, range.process, dependency, options);
  const startSlot = range.start?.slot ?? 0n;
  const convicted = listConvictions(registry, options).flatMap(({ culprits }) => culprits);
  if (range.trustedSigners?.every((signer) => convicted.includes(signer)))
    throw new UnavailableError(
      `every signer of the state at slot ${startSlot} is convicted; export the file again`,
    );
  ensureEqual("entry count of the segment", BigInt(log.entries.length), range.lastSlot - startSlot);
  const checkLog = (context: CheckContext) => {
    const entries = checkLogPage(context, log, range.process, startSlot + 1n);
    if (range.requiresProvenance) checkProvenance(context, log, entries);
    return entries;
  };
  const entries = await runChecks(registry, checkLog, (completed, total) =>
    options.onProgress?.({ phase: "signatures", completed, total }),
  );
  const process = await restoreStart(registry, objects, range, options);
  const summaries: SlotSummary[] = [];
  const onSlot: ReplayOptions["onSlot"] = (slot) => {
    summaries.push(summarizeSlot(slot.entry.slot, slot.result.outcome, slot.module));
    options.onSlot?.(slot);
  };
  const lastResult = await replayEntries(process, entries, { ...options, onSlot });
  return {
    process,
    objects,
    lastResult,
    entries,
    summaries,
    schedulers: range.requiresProvenance ? listSchedulers(log) : [],
  };
}
