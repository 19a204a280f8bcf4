/** Runs one verification off the page's thread. */

import {
  Client,
  describeError,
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
  { kind: "file"; file: Blob } | (OnlineTarget & { gatewayUrl: string; level: Level })
);
export type TaskResult =
  | Verdict
  | ({ kind: "cascade" } & VerifiedCascade)
  | { kind: "invalid" | "inconclusive"; reason: string };
export type WorkerMessage = TaskResult | ({ kind: "progress" } & Progress);

async function runTask(task: Task, options: ReplayOptions): Promise<TaskResult> {
  const { genesis } = task;
  if (task.kind === "file")
    return verifyProofFile(genesis, new Uint8Array(await task.file.arrayBuffer()), options);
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
    runTask(data, { onProgress }).then(sendToPage, (error: unknown) =>
      sendToPage({
        kind: error instanceof VerificationError ? "invalid" : "inconclusive",
        reason: describeError(error),
      }),
    );
  });
}
