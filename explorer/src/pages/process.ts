/** A process's state at a slot, and its log up to that slot. Without a slot, it follows the log. */

import { type Client, getShard, type Hex, isPaused } from "@veract/sdk";
import {
  type Content,
  createElement,
  renderBadge,
  renderCode,
  renderFields,
  renderForm,
  renderHeading,
  renderLabel,
  renderNotice,
  renderSection,
} from "../dom.js";
import { formatCount, formatNodes, getProcessUrl } from "../format.js";
import { LiveContent } from "../live.js";
import { getProcessInfo, type ProcessInfo } from "../network.js";
import { listNodeNames } from "../registry.js";
import { VerifySection } from "../verification-panel.js";
import { renderProcessCode } from "./process-code.js";
import { ProcessLog } from "./process-log.js";
import { ProcessQuery } from "./process-query.js";

export class ProcessPage {
  readonly #element = createElement("div", {});
  #requestedSlot: bigint | undefined;
  #lastSlot = 0n;
  readonly #slotInput = createElement("input", {
    type: "text",
    inputmode: "numeric",
    pattern: "[0-9]*",
    size: "10",
    placeholder: "latest",
  });
  /** What depends on the slot. */
  #parts: LiveContent[] = [];
  #verification: VerifySection | undefined;

  constructor(
    readonly process: Hex,
    slot: bigint | undefined,
  ) {
    this.showSlot(slot);
  }

  /** Keeps the scroll position, the focus and the query. */
  showSlot(slot: bigint | undefined): void {
    if (slot !== this.#requestedSlot) this.#verification?.clearVerdict();
    this.#requestedSlot = slot;
    this.#slotInput.value = String(slot ?? "");
    for (const part of this.#parts) part.reload();
  }

  #getSlot = (): bigint => {
    const slot = this.#requestedSlot === 0n ? 1n : (this.#requestedSlot ?? this.#lastSlot);
    return slot < this.#lastSlot ? slot : this.#lastSlot;
  };

  async #refreshLastSlot(client: Client): Promise<void> {
    // The range beyond the known end costs at most one entry.
    const from = this.#lastSlot + 1n;
    const { lastSlot } = await client.readLog(this.process, { from, to: from, skipMarks: true });
    if (lastSlot > this.#lastSlot) this.#lastSlot = lastSlot;
  }

  #renderSummary({ registry }: Client, info: ProcessInfo | undefined): Content[] {
    const { process } = this;
    const isHeld = info && isPaused(registry.policy, process, info.owner);
    const isBeyondLog = (this.#requestedSlot ?? 0n) > this.#lastSlot;
    return [
      renderHeading(
        info?.label ? `Process: ${info.label}` : "Process",
        isHeld ? renderBadge("warning", "paused") : "",
      ),
      renderFields({
        "Process id": renderCode(process),
        ...(info && { Owner: renderCode(info.owner) }),
        "Last slot": formatCount(this.#lastSlot),
        Committee: formatNodes(listNodeNames(registry), registry.getCommittee(getShard(process))),
      }),
      this.#requestedSlot === 0n
        ? renderNotice("warning", "Slots start at 1, so this page shows the first.")
        : "",
      isBeyondLog
        ? renderNotice(
            "warning",
            `The log has no slot ${formatCount(this.#requestedSlot ?? 0n)} yet, so this page shows its last.`,
          )
        : "",
    ];
  }

  async #renderState(client: Client): Promise<Content[]> {
    const { slot, stateRoot, logHash, signers } = await client.readState(this.process, {
      slot: this.#getSlot(),
    });
    return [
      createElement("h3", {}, `State at slot ${formatCount(slot)}`),
      renderFields({
        "State root": renderCode(stateRoot),
        "Log hash": renderCode(logHash),
        "Attested by": formatNodes(listNodeNames(client.registry), signers),
      }),
    ];
  }

  async render(client: Client): Promise<Content[]> {
    const { process } = this;
    const loadInfo = async () => {
      // The client's own refreshes of the registry, which holds the pauses, are 10 s apart.
      await Promise.all([this.#refreshLastSlot(client), client.refreshRegistry()]);
      return getProcessInfo(client, process);
    };
    const info = await loadInfo();
    const code = new LiveContent(
      () => renderProcessCode(client, process, this.#getSlot(), this.#lastSlot),
      { placeholder: [], getKey: () => `${this.#getSlot()}/${this.#getSlot() < this.#lastSlot}` },
    );
    const isExample = info !== undefined && info.isImmutable && info.label !== "";
    const state = new LiveContent(() => this.#renderState(client), {
      getKey: () => String(this.#getSlot()),
    });
    // Every example module answers a text query with JSON.
    const query = new ProcessQuery(client, process, this.#getSlot, isExample);
    const log = new ProcessLog(client, process, () => ({
      slot: this.#getSlot(),
      lastSlot: this.#lastSlot,
    }));
    const reloadSummary = async () => this.#renderSummary(client, await loadInfo());
    const summary = new LiveContent(reloadSummary, {
      placeholder: this.#renderSummary(client, info),
      keepsPlaceholder: true,
    });
    this.#parts = [summary, code, state, query.answer, log.content];
    this.#verification = new VerifySection(
      () => ({ kind: "process", process, slot: this.#getSlot() }),
      async (client, level) => {
        const slot = this.#getSlot();
        return {
          name: `${process}-${slot}-${level}.bundle`,
          content: await client.downloadBundle(process, slot, level),
        };
      },
    );
    const openSlot = () => {
      const { value } = this.#slotInput;
      location.hash = getProcessUrl(process, value ? BigInt(value) : undefined);
    };
    const slotForm = renderForm(
      openSlot,
      renderLabel("Slot", this.#slotInput),
      createElement("button", {}, "Show"),
    );
    this.#element.replaceChildren(
      summary.element,
      code.element,
      this.#verification.element,
      renderSection("State", slotForm, state.element, query.element),
      renderSection("Log", log.refutedNotice.element, log.content.element),
    );
    return [this.#element];
  }
}
