/** Runs one verification off the page's thread. */

import { sha256 } from "@noble/hashes/sha2.js";
import {
  Client,
  type Conviction,
  describeError,
  encodeHex,
  type Genesis,
  type Hex,
  type JsonValue,
  type Level,
  type Progress,
  readEvidence,
  type ReplayOptions,
  type Verdict,
  VerificationError,
  verifyCascade,
  verifyProcess,
  verifyProofFile,
} from "@veract/sdk";
import { decode } from "../../sdk/typescript/src/protocol/codec.js";
import { Registry } from "../../sdk/typescript/src/protocol/registry.js";
import { proofFileCodec } from "../../sdk/typescript/src/verifier/proof-file.js";
import { parseDescription } from "./code.js";

const PROGRESS_INTERVAL_MS = 50;

export type OnlineTarget =
  | { kind: "process"; process: Hex; slot: bigint }
  | { kind: "cascade"; process: Hex; messageId: Hex };
export type Task = { genesis: Genesis } & (
  | { kind: "file"; file: File; knownConvictions?: readonly Conviction[] }
  | (OnlineTarget & { gatewayUrl: string; level: Level })
);
type Conclusion = Verdict | { kind: "invalid" | "inconclusive" | "unreadable"; reason: string };
export type TaskResult = Conclusion & {
  /** The SHA-256 of the bytes that were checked. */
  fileHash?: Hex;
  /** Whether no majority of the storage nodes of the genesis has certified the file's registry. */
  trustsAdministrators?: boolean;
  /** Each module that was loaded, with its interface description if it has one. */
  descriptions?: Map<Hex, JsonValue | undefined>;
};
export type WorkerMessage = TaskResult | ({ kind: "progress" } & Progress);

function convertError(error: unknown): Conclusion {
  const kind = error instanceof VerificationError ? "invalid" : "inconclusive";
  return { kind, reason: describeError(error) };
}

async function verifyFile(
  genesis: Genesis,
  file: File,
  options: ReplayOptions,
): Promise<TaskResult> {
  const content = await file.arrayBuffer().catch(describeError);
  if (typeof content === "string") return { kind: "unreadable", reason: content };
  const bytes = new Uint8Array(content);
  const conclusion = await verifyProofFile(genesis, bytes, options).catch(convertError);
  const update = "nodeNames" in conclusion ? decode(proofFileCodec, bytes).registryUpdate : null;
  const trustsAdministrators =
    update !== null && !new Registry(genesis).hasCurrentQuorum(update.proof);
  return {
    ...conclusion,
    fileHash: encodeHex(sha256(bytes)),
    trustsAdministrators,
  };
}

async function runTask(task: Task, options: ReplayOptions): Promise<TaskResult> {
  const { genesis } = task;
  if (task.kind === "file")
    return verifyFile(genesis, task.file, { ...options, knownConvictions: task.knownConvictions });
  const client = await Client.create({ genesis, gatewayUrls: [task.gatewayUrl] });
  const describeSlot = async (process: Hex, slot: bigint, module: Hex | null) => ({
    evidence: await readEvidence(client, process, slot, module),
    nodeNames: client.registry.nodes.map(({ name }) => name),
    recoveryEpoch: client.registry.recoveryEpoch,
    history: "current" as const,
    positions: [],
  });
  if (task.kind === "process") {
    const state = await verifyProcess(client, task.process, {
      ...options,
      level: task.level,
      slot: task.slot,
    });
    return {
      kind: "bundle",
      ...state,
      ...(await describeSlot(state.process, state.slot, state.module)),
    };
  }
  const cascade = await verifyCascade(client, task.messageId, {
    ...options,
    level: task.level,
    process: task.process,
  });
  const [first] = cascade.messages;
  if (!first) throw new Error("the cascade has no message");
  const { entry, module } = first;
  return {
    kind: "cascade",
    ...cascade,
    ...(await describeSlot(entry.process, entry.slot, module)),
  };
}

function sendToPage(message: WorkerMessage): void {
  self.postMessage(message);
}

export function serveVerification(): void {
  let reportTime = -Infinity;
  const onProgress = (progress: Progress) => {
    if (performance.now() - reportTime < PROGRESS_INTERVAL_MS) return;
    reportTime = performance.now();
    sendToPage({ kind: "progress", ...progress });
  };
  self.addEventListener("message", ({ data }: MessageEvent<Task>) => {
    const descriptions: TaskResult["descriptions"] = new Map();
    const onModule = (hash: Hex, bytes: Uint8Array) =>
      descriptions.set(hash, parseDescription(bytes)?.description);
    void runTask(data, { onProgress, onModule })
      .catch(convertError)
      .then((result) => sendToPage({ ...result, descriptions }));
  });
}
