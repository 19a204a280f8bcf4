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
  type ReplayOptions,
  type Verdict,
  VerificationError,
  type VerifiedCascade,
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
type Conclusion =
  | Verdict
  | ({ kind: "cascade" } & VerifiedCascade)
  | { kind: "invalid" | "inconclusive"; reason: string };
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
  const content = await file.arrayBuffer().catch((cause: unknown) => {
    throw new Error("The file cannot be read, or has changed. Choose it again.", { cause });
  });
  const bytes = new Uint8Array(content);
  const conclusion = await verifyProofFile(genesis, bytes, options).catch(convertError);
  return { ...conclusion, fileHash: encodeHex(sha256(bytes)) };
}

async function runTask(task: Task, options: ReplayOptions): Promise<TaskResult> {
  const { genesis } = task;
  if (task.kind === "file") return verifyFile(genesis, task.file, options);
  const client = await Client.connect({ genesis, gatewayUrls: [task.gatewayUrl] });
  return task.kind === "process"
    ? { kind: "bundle", ...(await verifyProcess(client, task.process, { ...task, ...options })) }
    : {
        kind: "cascade",
        ...(await verifyCascade(client, task.messageId, { ...task, ...options })),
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
