/** Starts verifications in a worker, and shows their progress and result. */

import type { Client, Level } from "@veract/sdk";
import { fetchStanding, isBid, type Standing } from "./bid.js";
import {
  createElement,
  renderButton,
  renderForm,
  renderLabel,
  renderNote,
  renderSection,
} from "./dom.js";
import { type Download, renderDownload } from "./download.js";
import { renderError } from "./errors.js";
import { findFileHistory, type NetworkState } from "./file-history.js";
import { formatCount } from "./format.js";
import {
  connectExportClient,
  getClient,
  getEmbeddedGenesis,
  getGatewayUrl,
  getModuleName,
} from "./network.js";
import { loadRivalOutcomes, type RivalOutcomes } from "./rival-outcomes.js";
import { type AuctionFacts, renderNoVerdict, renderResult } from "./verdict.js";
import type { OnlineTarget, Task, TaskResult, WorkerMessage } from "./worker.js";

const PHASE_LABELS = { signatures: "Checking signatures", replay: "Replaying slots" };

let workerUrl: string | undefined;

/** Runs the page's own script as a worker, which also works in a saved copy. */
function createWorker(): Worker {
  workerUrl ??= URL.createObjectURL(
    new Blob([document.querySelector("body > script")?.textContent ?? ""], {
      type: "text/javascript",
    }),
  );
  return new Worker(workerUrl);
}

/** Shows at most one verification, and never the result of one that a later call has replaced. */
export class VerificationPanel {
  readonly element = createElement("div", { role: "status" });
  #controller = new AbortController();

  constructor(private readonly survivesNavigation = false) {}

  /** Stops any running verification, and shows `content`. */
  showContent(...content: Node[]): void {
    this.#controller.abort();
    this.element.ariaBusy = "false";
    this.element.replaceChildren(...content);
  }

  /**
   * Runs the task that `loadTask` returns, and compares a valid file with `network`. The result is
   * undefined if it was stopped or not loaded.
   */
  async runTask(
    loadTask: () => Task | Promise<Task>,
    network?: Promise<NetworkState | undefined>,
  ): Promise<TaskResult | undefined> {
    const bar = createElement("progress", { "aria-label": "Verification progress" });
    const label = createElement("span", { class: "note" }, "Starting…");
    const cancelButton = renderButton("Cancel", () => this.showContent(renderNote("Cancelled.")));
    this.showContent(createElement("div", { class: "controls" }, bar, label, cancelButton));
    this.element.ariaBusy = "true";
    const { signal } = (this.#controller = new AbortController());
    if (!this.survivesNavigation)
      addEventListener("hashchange", () => this.showContent(), { signal });
    try {
      const task = await loadTask();
      const result = await runWorker(task, signal, ({ phase, completed, total }) => {
        bar.value = completed / total;
        label.textContent = `${PHASE_LABELS[phase]}: ${formatCount(completed)} of ${formatCount(total)}`;
      });
      if (task.kind === "file" && "recoveryEpoch" in result)
        result.history = await findFileHistory(await network, result);
      const auction = task.kind === "file" ? {} : await loadAuctionFacts(result);
      signal.throwIfAborted();
      this.showContent(renderResult(result, task, auction));
      this.element.querySelector("strong")?.scrollIntoView({ block: "nearest" });
      return result;
    } catch (error) {
      if (!signal.aborted) this.showContent(renderNoVerdict(renderError(error)));
      return undefined;
    }
  }
}

async function loadAuctionFacts(result: TaskResult): Promise<AuctionFacts> {
  if (result.kind !== "bundle" && result.kind !== "cascade") return {};
  const module = result.kind === "bundle" ? result.module : (result.messages[0]?.module ?? null);
  const rivalOutcomes: RivalOutcomes = new Map();
  const [standing] = await Promise.all([
    loadStanding(result),
    loadRivalOutcomes(
      await getClient(),
      result.evidence,
      { name: getModuleName(module) },
      rivalOutcomes,
    ),
  ]);
  return { standing, rivalOutcomes };
}

/** Returns undefined unless `result` is about a bid whose auction answers. */
async function loadStanding(result: TaskResult): Promise<Standing | undefined> {
  const messages = result.kind === "cascade" ? result.messages : [];
  const [first] = messages;
  if (!first || !isBid(first.entry.message, { name: getModuleName(first.module) }))
    return undefined;
  return fetchStanding(await getClient(), first.entry, messages).catch(() => undefined);
}

function runWorker(
  task: Task,
  signal: AbortSignal,
  onProgress: (progress: WorkerMessage & { kind: "progress" }) => void,
): Promise<TaskResult> {
  signal.throwIfAborted();
  const worker = createWorker();
  return new Promise<TaskResult>((resolve, reject) => {
    signal.addEventListener("abort", () => reject(new Error("the verification was stopped")));
    worker.addEventListener("message", ({ data }: MessageEvent<WorkerMessage>) =>
      data.kind === "progress" ? onProgress(data) : resolve(data),
    );
    worker.addEventListener("error", ({ message }) =>
      reject(new Error(`the worker failed: ${message}`)),
    );
    worker.postMessage(task);
  }).finally(() => worker.terminate());
}

/** The Verify button and the download of a bundle, which share one choice of level. */
export class VerifySection {
  readonly element: HTMLElement;
  readonly #panel = new VerificationPanel();

  constructor(
    getTarget: () => OnlineTarget,
    fetchBundle: (client: Client, level: Level) => Promise<Download>,
  ) {
    const select = createElement(
      "select",
      { autocomplete: "off" },
      createElement("option", { value: "segment" }, "segment: from the last checkpoint"),
      createElement("option", { value: "full" }, "full: from slot 1"),
    );
    select.addEventListener("change", () => this.clearVerdict());
    const getLevel = (): Level => (select.value === "full" ? "full" : "segment");
    const startTask = () =>
      void this.#panel.runTask(() => ({
        ...getTarget(),
        level: getLevel(),
        genesis: getEmbeddedGenesis(),
        gatewayUrl: getGatewayUrl(),
      }));
    const [downloadButton, downloadStatus] = renderDownload("Download bundle", async () =>
      fetchBundle(await connectExportClient(), getLevel()),
    );
    const button = createElement("button", { class: "primary" }, "Verify");
    this.element = renderSection(
      "Replay in this browser",
      renderForm(startTask, button, renderLabel("Level", select), downloadButton),
      downloadStatus,
      this.#panel.element,
    );
  }

  clearVerdict(): void {
    this.#panel.showContent();
  }
}
