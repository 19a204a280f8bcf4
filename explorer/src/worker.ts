/** Runs one verification off the page's thread. */

import { sha256 } from "@noble/hashes/sha2.js";
import {
  Client,
  describeError,
  encodeHex,
  type Genesis,
  type Hex,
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

const PROGRESS_INTERVAL_MS = 50;

export type OnlineTarget =
  | { kind: "process"; process: Hex; slot: bigint }
  | { kind: "cascade"; process: Hex; messageId: Hex };
export type Task = { genesis: Genesis } & (
  { kind: "file"; file: File } | (OnlineTarget & { gatewayUrl: string; level: Level })
);
type Conclusion = Verdict | { kind: "invalid" | "inconclusive" | "unreadable"; reason: string };
/** `fileHash` is the SHA-256 of the bytes that were checked. */
export type TaskResult = Conclusion & { fileHash?: Hex };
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
  return { ...conclusion, fileHash: encodeHex(sha256(bytes)) };
}

async function runTask(task: Task, options: ReplayOptions): Promise<TaskResult> {
  const { genesis } = task;
  if (task.kind === "file") return verifyFile(genesis, task.file, options);
  const client = await Client.connect({ genesis, gatewayUrls: [task.gatewayUrl] });
  const describeSlot = async (slot: bigint) => ({
    evidence: await readEvidence(client, task.process, slot),
    nodeNames: client.registry.nodes.map(({ name }) => name),
  });
  if (task.kind === "process") {
    const state = await verifyProcess(client, task.process, { ...task, ...options });
    return { kind: "bundle", ...state, ...(await describeSlot(state.slot)) };
  }
  const cascade = await verifyCascade(client, task.messageId, { ...task, ...options });
  return {
    kind: "cascade",
    ...cascade,
    ...(await describeSlot(cascade.messages[0]?.entry.slot ?? 0n)),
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
    void runTask(data, { onProgress }).catch(convertError).then(sendToPage);
  });
}
