/** The repository's vectors and modules. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { decodeHex, decodeText, parseGenesis, type Verdict } from "@veract/sdk";
import type { RefutedMessage } from "../../src/verifier/refutations.js";

export const REPOSITORY_DIRECTORY = join(import.meta.dirname, "../../../..");

export function readJson(path: string): unknown {
  return JSON.parse(readFileSync(join(REPOSITORY_DIRECTORY, path), "utf8"));
}

export function readModule(name: string): Promise<Uint8Array> {
  return readFile(join(REPOSITORY_DIRECTORY, `examples/modules/${name}.wasm`));
}

interface FileVectors {
  genesis: unknown;
  /** A file of another network has its own `genesis`. */
  files: { name: string; file: string; genesis?: unknown; verdict?: object }[];
}

export const fileVectors = readJson("docs/spec/vectors/proof-files.json") as FileVectors;
for (const name of [
  "proof-files-2.json",
  "proof-files-3.json",
  "proof-files-4.json",
  "proof-files-parents.json",
  "proof-files-slots.json",
  "proof-files-recovery.json",
])
  fileVectors.files.push(...(readJson(`docs/spec/vectors/${name}`) as FileVectors).files);
export const fileVectorGenesis = parseGenesis(JSON.stringify(fileVectors.genesis));

export function getFileVector(name: string): Uint8Array {
  const vector = fileVectors.files.find((vector) => vector.name === name);
  assert(vector, `no vector is named ${name}`);
  return decodeHex(vector.file);
}

export function convertRefutedMessage(message: RefutedMessage): object {
  const { slot, messageId, sourceSlot, originalSlot, ...others } = message;
  return {
    slot: Number(slot),
    message_id: messageId,
    source_slot: Number(sourceSlot),
    ...others,
    ...(originalSlot !== undefined && { original_slot: Number(originalSlot) }),
  };
}

function convertVerdict(verdict: Verdict): object {
  if (verdict.kind === "assignment") {
    const entries = verdict.entries.map(({ process, slot, messageId, logHash }) => ({
      process,
      slot: Number(slot),
      message_id: messageId,
      log_hash: logHash,
    }));
    return { kind: verdict.kind, entries };
  }
  assert(verdict.kind !== "cascade" && verdict.kind !== "answer");
  const common = { kind: verdict.kind, process: verdict.process, slot: Number(verdict.slot) };
  if (verdict.kind === "bundle") {
    const { logHash, messageId, outcome } = verdict.result;
    return {
      ...common,
      level: verdict.level,
      start_slot: Number(verdict.startSlot),
      state_root: verdict.stateRoot,
      log_hash: logHash,
      message_id: messageId,
      status: outcome.status,
      output: decodeText(outcome.output),
      refuted_slots: verdict.refutedSlots.map(Number),
      refuted_messages: verdict.refutedMessages.map(convertRefutedMessage),
    };
  }
  return {
    ...common,
    fraud: verdict.fraud,
    culprits: verdict.culprits,
    storage_signers: verdict.storageSigners,
    revokes_checkpoint: verdict.revokesCheckpoint,
    trusted_checkpoint:
      verdict.trustedCheckpoint === null ? null : Number(verdict.trustedCheckpoint),
  };
}

/** Compares `actual` with the Rust verifier's JSON, in every field that the specification defines. */
export function assertSameVerdict(actual: Verdict, expected: object): void {
  const unspecified = {
    cause: undefined,
    valid: undefined,
    evidence: undefined,
    history: undefined,
  };
  // A vector omits both lists if its file has no refutations.
  const defaults = actual.kind === "bundle" ? { refuted_slots: [], refuted_messages: [] } : {};
  assert.deepEqual(
    { ...convertVerdict(actual), ...unspecified },
    { ...defaults, ...expected, ...unspecified },
  );
}
