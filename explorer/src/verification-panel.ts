/** Starts verifications in a worker, and shows their progress and result. */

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
import { renderResult } from "./verdict.js";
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

export class VerificationPanel {
  readonly element = createElement("div", { role: "status" });
  #worker: Worker | undefined;

  /** Stops any running verification, and shows `content`. */
  showContent(...content: Node[]): void {
    this.#worker?.terminate();
    this.element.ariaBusy = "false";
    this.element.replaceChildren(...content);
  }

  startTask(task: Task): void {
    const bar = createElement("progress", { "aria-label": "Verification progress" });
    const label = createElement("span", { class: "note" }, "Starting…");
    const cancelButton = renderButton("Cancel", () => this.showContent(renderNote("Cancelled.")));
    this.showContent(createElement("div", { class: "controls" }, bar, label, cancelButton));
    this.element.ariaBusy = "true";

    const worker = (this.#worker = createWorker());
    const showResult = (result: TaskResult) => this.showContent(renderResult(result, task.genesis));
    worker.addEventListener("message", ({ data }: MessageEvent<WorkerMessage>) => {
      if (data.kind === "progress") {
        bar.value = data.completed / data.total;
        label.textContent = `${PHASE_LABELS[data.phase]}: ${formatCount(data.completed)} of ${formatCount(data.total)}`;
      } else {
        showResult(data);
      }
    });
    worker.addEventListener("error", ({ message }) =>
      showResult({ kind: "inconclusive", reason: `the worker failed: ${message}` }),
    );
    addEventListener("hashchange", () => worker.terminate(), { once: true });
    worker.postMessage(task);
  }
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
  const startTask = () =>
    panel.startTask({
      ...target,
      level: select.value === "full" ? "full" : "segment",
      genesis: getEmbeddedGenesis(),
      gatewayUrl: getGatewayUrl(),
    });
  const button = createElement("button", { class: "primary" }, "Verify");
  return renderSection(
    "Replay in this browser",
    renderForm(startTask, renderLabel("Level", select), button, ...controls),
    panel.element,
  );
}
