/** Starts verifications in a worker, and shows their progress and result. */

import { describeError } from "@veract/sdk";
import {
  createElement,
  renderButton,
  renderForm,
  renderLabel,
  renderNote,
  renderSection,
} from "./dom.js";
import { formatCount } from "./format.js";
import { getEmbeddedGenesis, getGatewayUrl } from "./network.js";
import { renderNoVerdict, renderResult } from "./verdict.js";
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

  /** Stops any running verification, and shows `content`. */
  showContent(...content: Node[]): void {
    this.#controller.abort();
    this.element.ariaBusy = "false";
    this.element.replaceChildren(...content);
  }

  /** Runs the task that `loadTask` returns. The result is undefined if it was stopped or not loaded. */
  async runTask(loadTask: () => Task | Promise<Task>): Promise<TaskResult | undefined> {
    const bar = createElement("progress", { "aria-label": "Verification progress" });
    const label = createElement("span", { class: "note" }, "Starting…");
    const cancelButton = renderButton("Cancel", () => this.showContent(renderNote("Cancelled.")));
    this.showContent(createElement("div", { class: "controls" }, bar, label, cancelButton));
    this.element.ariaBusy = "true";
    const { signal } = (this.#controller = new AbortController());
    addEventListener("hashchange", () => this.showContent(), { signal });
    try {
      const task = await loadTask();
      const result = await runWorker(task, signal, ({ phase, completed, total }) => {
        bar.value = completed / total;
        label.textContent = `${PHASE_LABELS[phase]}: ${formatCount(completed)} of ${formatCount(total)}`;
      });
      signal.throwIfAborted();
      this.showContent(renderResult(result, task));
      return result;
    } catch (error) {
      if (!signal.aborted) this.showContent(renderNoVerdict(describeError(error)));
      return undefined;
    }
  }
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

/** Renders the Verify button for `target`, with a choice of level. */
export function renderVerifySection(target: OnlineTarget, ...controls: Node[]): HTMLElement {
  const panel = new VerificationPanel();
  const select = createElement(
    "select",
    {},
    createElement("option", { value: "segment" }, "segment: from the last checkpoint"),
    createElement("option", { value: "full" }, "full: from slot 1"),
  );
  select.addEventListener("change", () => panel.showContent());
  const startTask = () =>
    void panel.runTask(() => ({
      ...target,
      level: select.value === "full" ? "full" : "segment",
      genesis: getEmbeddedGenesis(),
      gatewayUrl: getGatewayUrl(),
    }));
  const button = createElement("button", { class: "primary" }, "Verify");
  return renderSection(
    "Replay in this browser",
    renderForm(startTask, renderLabel("Level", select), button, ...controls),
    panel.element,
  );
}
