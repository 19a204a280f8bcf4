/** A message: its outcome, its position among its rivals, and its cascade as a timeline. */

import {
  type CascadeMessage,
  type Client,
  findFirstEntry,
  type HashedEntry,
  type Hex,
} from "@veract/sdk";
import { applyStanding, type BidOutcome, fetchStanding, LEADING, renderStanding } from "../bid.js";
import { findBidOutcome, renderOutcome, renderTimeline, type Step } from "../cascade.js";
import { type Code, selectOutputCode, UNKNOWN_CODE } from "../code.js";
import { describeMessage } from "../content.js";
import { describeDelay, type Delay, UNKNOWN_OUTCOME } from "../delay.js";
import {
  type Content,
  createElement,
  renderBadge,
  renderButton,
  renderFields,
  renderHeading,
  renderNote,
  renderNotice,
  renderSection,
} from "../dom.js";
import { describeEffects } from "../effects.js";
import { HELD_CASCADE, ReadableError } from "../errors.js";
import { formatCount, renderMessageLink, renderOutput } from "../format.js";
import { LiveContent } from "../live.js";
import { findFixedModule, findModule, getModuleCode } from "../network.js";
import { createRefutedNotice } from "../refutations.js";
import { VerifySection } from "../verification-panel.js";
import { createAccount } from "./message-rivals.js";

/** Each row costs one request for its certified entry. */
const ROWS_PER_PAGE = 100;

/** Returns the steps from `firstId` on by depth, and within a depth in the order of the outboxes. */
function sortSteps(steps: Map<Hex, Step>, firstId: Hex): Step[] {
  const getSteps = (messageId: Hex) => steps.get(messageId) ?? [];
  const sorted = [firstId].flatMap(getSteps);
  for (const { result } of sorted)
    sorted.push(...(result?.outbox ?? []).flatMap(({ messageId }) => getSteps(messageId)));
  return sorted;
}

/** The steps of a cascade. Only those of the shown page get their entries. */
class CascadeView {
  steps: Step[];
  pageIndex = 0;
  /** Counts the changes of `steps`. */
  revision = 0;

  constructor(
    private readonly client: Client,
    readonly entry: HashedEntry,
    code: Code,
  ) {
    const { messageId, process } = entry;
    this.steps = [{ messageId, process, parent: null, depth: 1, result: null, entry, code }];
  }

  get isSettled(): boolean {
    return this.steps.every(({ result }) => result);
  }

  async reloadSteps(): Promise<void> {
    const { messageId, process } = this.entry;
    const { messages } = await this.client.readCascade(messageId, { process, skipMarks: true });
    const known = new Map(this.steps.map((step) => [step.messageId, step]));
    const convertMessage = (message: CascadeMessage): Step => {
      const step = known.get(message.messageId);
      return {
        entry: undefined,
        code: UNKNOWN_CODE,
        ...step,
        ...message,
        result: message.result ?? step?.result ?? null,
      };
    };
    // A response that lacks a known result also lacks its descendants, which may be unsettled.
    for (const message of messages) known.set(message.messageId, convertMessage(message));
    const steps = sortSteps(known, messageId);
    // The first page holds what the outcome needs. The timeline reports a failure to load it.
    await this.loadEntries(steps.slice(0, ROWS_PER_PAGE)).catch(() => undefined);
    this.steps = steps;
    this.revision++;
  }

  async loadEntries(steps: Step[]): Promise<void> {
    const loadStep = async (step: Step) => {
      const { messageId, process } = step;
      // The module of an earlier slot would cost a replay for each row.
      if (step.depth > 1)
        step.code = await getModuleCode(this.client, await findFixedModule(this.client, process));
      if (step.result)
        step.entry ??= await this.client.findMessage(messageId, { process, skipMarks: true });
    };
    await Promise.all(steps.map(loadStep));
  }
}

function createTimeline(view: CascadeView): LiveContent {
  const renderPage = async () => {
    const { steps } = view;
    const start = view.pageIndex * ROWS_PER_PAGE;
    const shownSteps = steps.slice(start, start + ROWS_PER_PAGE);
    await view.loadEntries(shownSteps);
    const pageCount = Math.ceil(steps.length / ROWS_PER_PAGE);
    const renderPageButton = (text: string, offset: number) =>
      renderButton(text, () => {
        const count = Math.ceil(view.steps.length / ROWS_PER_PAGE);
        view.pageIndex = (view.pageIndex + offset + count) % count;
        timeline.reload();
      });
    const range = `Messages ${formatCount(start + 1)} to ${formatCount(start + shownSteps.length)} of ${formatCount(steps.length)}`;
    const controls =
      pageCount > 1 ? [renderPageButton("Previous", -1), renderPageButton("Next", 1), range] : [];
    return [
      createElement("div", { class: "controls" }, ...controls),
      renderTimeline(steps, shownSteps),
    ];
  };
  const timeline = new LiveContent(renderPage, {
    getKey: () => `${view.revision}/${view.pageIndex}`,
  });
  return timeline;
}

/** Links a message that another process sent to the start of its cascade. */
async function renderOrigin(client: Client, entry: HashedEntry): Promise<Content[]> {
  if (entry.message.kind !== "delivery") return [];
  const first = await findFirstEntry(client, entry);
  const code = await getModuleCode(client, await findFixedModule(client, first.process));
  return [
    renderNote(
      "This message is part of the cascade of ",
      renderMessageLink(first, describeMessage(first.message, code)),
      ". This page shows only what followed it. Verify and the bundle start at that message.",
    ),
  ];
}

export async function renderMessagePage(
  client: Client,
  messageId: Hex,
  targetHint?: Hex,
): Promise<Content[]> {
  const entry = await client.findMessage(messageId, { process: targetHint, skipMarks: true });
  const { process, slot, message } = entry;
  const module = await findModule(client, process, slot);
  const code = await getModuleCode(client, module);
  const name = describeMessage(message, code);
  const view = new CascadeView(client, entry, code);
  const timeline = createTimeline(view);
  const origin = new LiveContent(() => renderOrigin(client, entry), {
    placeholder: [],
    getKey: () => "",
  });
  /** The headline. It follows the auction once the bid has taken the lead. */
  let outcome: BidOutcome | undefined;
  const loadStanding = async () => {
    if (findBidOutcome(view.steps) !== LEADING) return [];
    const current = await fetchStanding(client, entry, view.steps);
    const previous = outcome;
    outcome = applyStanding(LEADING, current);
    if (outcome !== previous) summary.reload();
    return [renderStanding(current)];
  };
  let currentDelay: Delay | undefined;
  const standing = new LiveContent(loadStanding, { placeholder: [], isVolatile: true });

  const renderSummary = (delay: Delay | undefined) => {
    const result = view.steps[0]?.result;
    const badge = view.isSettled
      ? renderBadge("neutral", "settled")
      : renderBadge("warning", delay?.badge ?? "in progress");
    const hasOutput = result && result.outcome.output.length > 0 && !findBidOutcome(view.steps);
    const fields = {
      ...(hasOutput && { Output: renderOutput(result.outcome, selectOutputCode(message, code)) }),
      ...(result && describeEffects(result, code)),
    };
    return [
      renderHeading(name ? `Message: ${name}` : "Message", badge),
      delay ? renderNotice("warning", delay.title, ...delay.explanations) : "",
      delay !== UNKNOWN_OUTCOME || findBidOutcome(view.steps)
        ? renderOutcome(view.steps, outcome)
        : "",
      renderFields(fields),
    ];
  };
  const reloadSummary = async () => {
    if (!view.isSettled) await view.reloadSteps();
    timeline.reload();
    standing.reload();
    currentDelay = view.isSettled ? undefined : await describeDelay(client, view.steps);
    return renderSummary(currentDelay);
  };
  // The slot needs no compute unit, so it is shown while the results are unavailable.
  const summary: LiveContent = new LiveContent(reloadSummary, {
    placeholder: renderSummary(UNKNOWN_OUTCOME),
    keepsPlaceholder: true,
    getKey: () => (view.isSettled ? (outcome?.title ?? "") : undefined),
  });

  const account = createAccount(client, entry, module, code);
  const verification = new VerifySection(
    () => ({ kind: "cascade", messageId, process }),
    async (client, level) => {
      // The node would wait for the settlement until its timeout.
      if (currentDelay?.hasPause) throw new ReadableError(HELD_CASCADE);
      const content = await client.downloadCascadeBundle(messageId, { process, level });
      return { name: `${messageId}-${level}.bundle`, content };
    },
  );
  return [
    createRefutedNotice(client, process, () => ({ from: slot, to: slot })).element,
    summary.element,
    origin.element,
    standing.element,
    verification.element,
    renderSection("Sender and position", account.element),
    renderSection("Cascade", timeline.element),
  ];
}
