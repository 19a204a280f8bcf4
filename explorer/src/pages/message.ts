/** A message: its outcome, its position among its rivals, and its cascade as a timeline. */

import {
  type CascadeMessage,
  type Client,
  decodeText,
  type HashedEntry,
  type Hex,
  readEvidence,
} from "@veract/sdk";
import { describeEntry, describeEvidence, renderRivals } from "../account.js";
import {
  findBidderEscrow,
  findBidOutcome,
  renderOutcome,
  renderTimeline,
  type Step,
} from "../cascade.js";
import { describeMessage } from "../content.js";
import {
  type Content,
  createElement,
  renderBadge,
  renderButton,
  renderFields,
  renderHeading,
  renderNote,
  renderSection,
} from "../dom.js";
import { describeEffects } from "../effects.js";
import { formatCount, renderBytes } from "../format.js";
import { LiveContent } from "../live.js";
import { decodeMarketMessage } from "../market.js";
import { getProcessInfo } from "../network.js";
import { listNodeNames } from "../registry.js";
import { VerifySection } from "../verification-panel.js";

/** Each row costs one request for its certified entry. */
const ROWS_PER_PAGE = 100;

/** The steps of a cascade. Only those of the shown page get their entries. */
class CascadeView {
  steps: Step[];
  pageIndex = 0;
  /** Counts the changes of `steps`. */
  revision = 0;

  constructor(
    private readonly client: Client,
    readonly entry: HashedEntry,
    moduleName: string,
  ) {
    const { messageId, process } = entry;
    this.steps = [{ messageId, process, parent: null, depth: 1, result: null, entry, moduleName }];
  }

  get isSettled(): boolean {
    return this.steps.every(({ result }) => result);
  }

  async reloadSteps(): Promise<void> {
    const { messageId, process } = this.entry;
    const { messages } = await this.client.readCascade(messageId, { process });
    const known = new Map(this.steps.map((step) => [step.messageId, step]));
    const convertMessage = (message: CascadeMessage): Step => {
      const step = known.get(message.messageId);
      return {
        entry: undefined,
        moduleName: "",
        ...step,
        ...message,
        result: message.result ?? step?.result ?? null,
      };
    };
    const steps = messages.map(convertMessage).sort((first, second) => first.depth - second.depth);
    // The first page holds what the outcome needs. The timeline reports a failure to load it.
    await this.loadEntries(steps.slice(0, ROWS_PER_PAGE)).catch(() => undefined);
    this.steps = steps;
    this.revision++;
  }

  async loadEntries(steps: Step[]): Promise<void> {
    const loadStep = async (step: Step) => {
      const { messageId, process } = step;
      step.moduleName ||= (await getProcessInfo(this.client, process))?.moduleName ?? "";
      if (step.result) step.entry ??= await this.client.findMessage(messageId, { process });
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

/** Says whether a bid that took the lead still has it, by the auction's attested status. */
async function renderStanding(client: Client, { steps, entry }: CascadeView): Promise<Content[]> {
  if (findBidOutcome(steps) !== "leading") return [];
  const { outcome, slot } = await client.runQuery(entry.process, "status");
  // A price can exceed the integers that JSON.parse keeps exact.
  const [, phase, price = "0", leader] =
    /"phase":"(\w+)","price":(\d+),"leader":"?(\w+)/.exec(decodeText(outcome.output) ?? "") ?? [];
  const amount = decodeMarketMessage(entry.message, "auction")?.fields.get("amount");
  const escrow = findBidderEscrow(steps);
  if (!phase || !escrow) return [];
  const [isLeading, isClosed] = [leader === escrow && BigInt(price) === amount, phase === "Closed"];
  const badge = isLeading
    ? renderBadge("success", isClosed ? "won" : "still leading")
    : renderBadge("warning", isClosed ? "lost" : "outbid since");
  const state = `the auction is ${phase.toLowerCase()} at a price of ${formatCount(BigInt(price))}.`;
  return [createElement("p", {}, badge, ` At its latest slot, ${formatCount(slot)}, ${state}`)];
}

export async function renderMessagePage(
  client: Client,
  messageId: Hex,
  targetHint?: Hex,
): Promise<Content[]> {
  const entry = await client.findMessage(messageId, { process: targetHint });
  const { process, slot, message } = entry;
  const moduleName = (await getProcessInfo(client, process))?.moduleName ?? "";
  const name = describeMessage(message, moduleName);
  const view = new CascadeView(client, entry, moduleName);
  const timeline = createTimeline(view);
  const standing = new LiveContent(() => renderStanding(client, view), {
    placeholder: [],
    isVolatile: true,
  });

  const renderSummary = () => {
    const result = view.steps[0]?.result;
    const badge = view.isSettled
      ? renderBadge("neutral", "settled")
      : renderBadge("warning", "in progress");
    const hasOutput = result && result.outcome.output.length > 0 && !findBidOutcome(view.steps);
    const fields = {
      ...(hasOutput && { Output: renderBytes(result.outcome.output) }),
      ...(result && describeEffects(result)),
    };
    return [
      renderHeading(name ? `Message: ${name}` : "Message", badge),
      renderOutcome(view.steps),
      renderFields(fields),
    ];
  };
  const reloadSummary = async () => {
    if (!view.isSettled) await view.reloadSteps();
    timeline.reload();
    standing.reload();
    return renderSummary();
  };
  // The slot needs no compute unit, so it is shown while the results are unavailable.
  const summary = new LiveContent(reloadSummary, {
    placeholder: renderSummary(),
    keepsPlaceholder: true,
    getKey: () => (view.isSettled ? "settled" : undefined),
  });

  const renderAccount = async () => {
    const evidence = await readEvidence(client, process, slot);
    return [
      renderFields(describeEvidence(evidence, moduleName, listNodeNames(client.registry))),
      ...renderRivals(evidence, moduleName),
    ];
  };
  const account = new LiveContent(renderAccount, {
    placeholder: [renderFields(describeEntry(entry, moduleName)), renderNote("Loading…")],
    keepsPlaceholder: true,
    getKey: () => String(view.isSettled),
  });
  const verification = new VerifySection(
    () => ({ kind: "cascade", messageId, process }),
    async (client, level) => ({
      name: `${messageId}-${level}.bundle`,
      content: await client.downloadCascadeBundle(messageId, { process, level }),
    }),
  );
  return [
    summary.element,
    standing.element,
    verification.element,
    renderSection("Sender and position", account.element),
    renderSection("Cascade", timeline.element),
  ];
}
