/** A page of a process's log, with the attested result of each slot. */

import {
  type Client,
  type ExecutionResult,
  getModule,
  type HashedEntry,
  type Hex,
  isCorrection,
  readEntries,
  UnavailableError,
} from "@veract/sdk";
import { type Code, selectOutputCode, UNKNOWN_CODE } from "../code.js";
import { describeMessage, renderPayload, renderSender } from "../content.js";
import { type Content, createElement, renderBadge, renderTable } from "../dom.js";
import { renderSlotResult } from "../effects.js";
import {
  formatCount,
  formatTime,
  getProcessUrl,
  renderMessageLink,
  renderSlotLink,
} from "../format.js";
import { LiveContent } from "../live.js";
import { findModule, getModuleCode } from "../network.js";
import { createRefutedNotice } from "../refutations.js";

const PAGE_SLOTS = 20n;
/** Results that take longer follow their entries. */
const RESULT_WAIT_MS = 300;

export interface LogPosition {
  /** The last slot of the page. */
  slot: bigint;
  lastSlot: bigint;
}

function getFirstSlot(slot: bigint): bigint {
  return slot > PAGE_SLOTS ? slot - PAGE_SLOTS + 1n : 1n;
}

/** Entries are shown at once, because their results need the compute units. */
export class ProcessLog {
  readonly content: LiveContent;
  readonly refutedNotice: LiveContent;
  /** Latest first. */
  #entries: HashedEntry[] = [];
  #results = new Map<bigint, ExecutionResult>();
  #isFetchingResults = false;

  constructor(
    private readonly client: Client,
    private readonly process: Hex,
    private readonly getPosition: () => LogPosition,
  ) {
    const getKey = () => {
      const { slot, lastSlot } = getPosition();
      return this.#entries.every(({ slot }) => this.#results.has(slot))
        ? `${slot}/${lastSlot}/${this.#results.size}`
        : undefined;
    };
    this.content = new LiveContent(() => this.#renderPage(), { getKey });
    this.refutedNotice = createRefutedNotice(client, process, () => {
      const to = getPosition().slot;
      return { from: getFirstSlot(to), to };
    });
  }

  async #fetchResults(entries: HashedEntry[]): Promise<void> {
    const missing = entries.filter(({ slot }) => !this.#results.has(slot));
    const [from, to] = [missing.at(-1)?.slot, missing[0]?.slot];
    if (this.#isFetchingResults || missing.length === 0) return;
    this.#isFetchingResults = true;
    const results = await this.client
      .readResults(this.process, { from, to, skipMarks: true })
      .catch(() => []);
    this.#isFetchingResults = false;
    const shownSlots = new Set(this.#entries.map(({ slot }) => slot));
    const kept = [...this.#results.values()].filter(({ slot }) => shownSlots.has(slot));
    this.#results = new Map([...kept, ...results].map((result) => [result.slot, result]));
    if (results.length > 0) this.content.reload();
  }

  /** Returns the code after each of `entries`, which only a spawn or upgrade changes. */
  #loadCodes(entries: HashedEntry[]): Promise<Code[]> {
    const { client, process } = this;
    let laterCode: Promise<Code> | undefined;
    const loadCode = ({ slot, message }: HashedEntry) => {
      const code =
        laterCode ??
        findModule(client, process, slot).then((module) => getModuleCode(client, module));
      laterCode = message.kind !== "timer" && getModule(message.body) ? undefined : code;
      return code;
    };
    return Promise.all(entries.map(loadCode));
  }

  async #renderPage(): Promise<Content[]> {
    const { process } = this;
    const { slot, lastSlot } = this.getPosition();
    const firstSlot = getFirstSlot(slot);
    const entries =
      this.#entries[0]?.slot === slot
        ? this.#entries
        : (await readEntries(this.client, process, firstSlot, slot, { skipMarks: true })).reverse();
    if (entries[0]?.slot !== slot)
      throw new UnavailableError(`the gateway lacks slot ${slot} of ${process}`);
    this.#entries = entries;
    const [codes] = await Promise.all([
      this.#loadCodes(entries),
      Promise.race([
        this.#fetchResults(entries),
        new Promise((resolve) => setTimeout(resolve, RESULT_WAIT_MS)),
      ]),
    ]);
    const rows = entries.map((entry, index) => {
      const code = codes[index] ?? UNKNOWN_CODE;
      const attested = this.#results.get(entry.slot);
      const result = attested?.logHash === entry.logHash ? attested : undefined;
      return {
        Slot: renderSlotLink(process, entry.slot),
        Message: renderMessageLink(entry, describeMessage(entry.message, code)),
        Result: result
          ? renderSlotResult(result, selectOutputCode(entry.message, code))
          : renderBadge("warning", "no result"),
        From: isCorrection(entry)
          ? createElement(
              "span",
              {},
              renderSender(entry.message),
              " ",
              renderBadge("neutral", "correction"),
            )
          : renderSender(entry.message),
        Time: formatTime(entry.timestamp),
        Payload: renderPayload(entry.message, code),
      };
    });
    // Both links always exist, so that the keyboard's focus stays on them.
    const renderLink = (text: string, target: bigint | undefined) =>
      createElement("a", { href: getProcessUrl(process, target), "aria-label": text }, text);
    const controls = createElement(
      "div",
      { class: "controls" },
      renderLink("Newer", slot + PAGE_SLOTS < lastSlot ? slot + PAGE_SLOTS : undefined),
      renderLink("Older", firstSlot > 1n ? firstSlot - 1n : slot),
      `Slots ${formatCount(firstSlot)} to ${formatCount(slot)} of ${formatCount(lastSlot)}`,
    );
    return [
      controls,
      renderTable(
        rows,
        "The log has no entries in this range.",
        entries.map(({ messageId }) => messageId),
      ),
    ];
  }
}
