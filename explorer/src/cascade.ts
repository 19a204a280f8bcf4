/** The outcome and the timeline of a cascade. */

import {
  decodeText,
  type ExecutionResult,
  type HashedEntry,
  hasFailure,
  type Hex,
} from "@veract/sdk";
import { describeMessage } from "./content.js";
import { type Content, createElement, renderBadge, renderNotice, renderTable } from "./dom.js";
import { renderSlotResult } from "./effects.js";
import {
  formatCount,
  formatDuration,
  renderBytes,
  renderMessageLink,
  renderProcessLink,
  renderSlotLink,
} from "./format.js";
import { BID_OUTCOMES, decodeMarketMessage, ESCROW_ROLES } from "./market.js";

/** Further outputs and failures are left to the timeline. */
const MAX_LISTED_ITEMS = 3;

/** One message of a cascade. The first in a list starts it. */
export interface Step {
  messageId: Hex;
  process: Hex;
  parent: Hex | null;
  depth: number;
  /** Null until it is attested. */
  result: ExecutionResult | null;
  /** Undefined until it is loaded. */
  entry: HashedEntry | undefined;
  moduleName: string;
}

function getMarketName({ entry, moduleName }: Step): string | undefined {
  return entry && decodeMarketMessage(entry.message, moduleName)?.name;
}

/** Returns the results with an output from the first step's process, which is its answer. */
function listAnswers(steps: Step[]): ExecutionResult[] {
  return steps.flatMap(({ process, result }) =>
    process === steps[0]?.process &&
    result?.outcome.status === "success" &&
    result.outcome.output.length > 0
      ? result
      : [],
  );
}

/** Returns a key of `BID_OUTCOMES` if the first step is a bid that its auction has answered. */
export function findBidOutcome(steps: Step[]): string | undefined {
  if (!steps[0] || getMarketName(steps[0]) !== "Bid") return undefined;
  const outputs = listAnswers(steps).map(({ outcome }) => decodeText(outcome.output) ?? "");
  return outputs.find((output) => BID_OUTCOMES.has(output));
}

export function findBidderEscrow(steps: Step[]): Hex | undefined {
  return steps.find((step) => getMarketName(step) === "Reserve")?.process;
}

function describeProgress(steps: Step[]): string {
  const count = `${formatCount(steps.length)} ${steps.length === 1 ? "message" : "messages"}`;
  const pendingCount = steps.filter(({ result }) => !result).length;
  if (pendingCount > 0) return `${count} so far, ${formatCount(pendingCount)} without a result.`;
  const times = steps.flatMap(({ entry }) => entry?.timestamp ?? []);
  const [startTime = 0n] = times;
  if (times.length < steps.length || steps.length === 1) return `It settled with ${count}.`;
  const endTime = times.reduce((latest, time) => (time > latest ? time : latest));
  return `It settled with ${count}. The last was scheduled ${formatDuration(endTime - startTime)} after the first.`;
}

/** Says what the first message achieved, and names failures anywhere in its cascade. */
export function renderOutcome(steps: Step[]): HTMLElement {
  const failures = steps.flatMap(({ result }) => (result && hasFailure(result) ? result : []));
  const renderLine = (...children: Content[]) =>
    createElement("div", { class: "line" }, ...children);
  const failureLines = failures
    .slice(0, MAX_LISTED_ITEMS)
    .map((result) =>
      renderLine(
        renderProcessLink(result.process),
        ` in slot ${formatCount(result.slot)}: `,
        renderSlotResult(result),
      ),
    );
  const bid = BID_OUTCOMES.get(findBidOutcome(steps) ?? "");
  const details = bid
    ? [bid.meaning]
    : listAnswers(steps)
        .slice(0, MAX_LISTED_ITEMS)
        .map(({ slot, outcome }) =>
          renderLine(`Output in slot ${formatCount(slot)}: `, renderBytes(outcome.output)),
        );
  const lines = [...details, ...failureLines, describeProgress(steps)];
  if (failures.length > 0) {
    const title = `${formatCount(failures.length)} of ${formatCount(steps.length)} messages failed`;
    return renderNotice("failure", bid ? `${bid.title}, and ${title}` : title, ...lines);
  }
  if (bid) return renderNotice(bid.tone, bid.title, ...lines);
  return steps.every(({ result }) => result)
    ? renderNotice("success", "No message failed", ...lines)
    : renderNotice("warning", "No outcome yet", ...lines);
}

/** Renders a bar between two fractions of the cascade's duration. */
function renderBar(start: number, end: number): HTMLElement {
  const bar = createElement("div", { class: "timeline-bar" });
  // Schedulers' clocks differ, so a message can have an earlier timestamp than its parent.
  bar.style.marginLeft = `${Math.max(0, Math.min(start, end)) * 100}%`;
  bar.style.width = `${Math.max(0, end - Math.max(0, start)) * 100}%`;
  return createElement("div", { class: "timeline-track", "aria-hidden": "true" }, bar);
}

function listEscrowRoles(steps: Step[]): Map<Hex, string> {
  const roles = new Map<Hex, string>();
  for (const [name, role] of ESCROW_ROLES) {
    for (const step of steps) {
      if (!roles.has(step.process) && getMarketName(step) === name) roles.set(step.process, role);
    }
  }
  return roles;
}

/** Renders `shownSteps`, which are some of `steps`. */
export function renderTimeline(steps: Step[], shownSteps: Step[]): HTMLElement {
  const startTime = steps[0]?.entry?.timestamp ?? 0n;
  const offsets = new Map<Hex | null, number>(
    steps.flatMap(({ messageId, entry }) =>
      entry ? [[messageId, Number(entry.timestamp - startTime)]] : [],
    ),
  );
  const duration = [...offsets.values()].reduce((longest, offset) => Math.max(longest, offset), 1);
  const roles = listEscrowRoles(steps);
  const rows = shownSteps.map(({ entry, result, moduleName, ...step }) => {
    const offset = offsets.get(step.messageId) ?? 0;
    const slot = entry?.slot ?? result?.slot;
    return {
      Hop: String(step.depth),
      Message: renderMessageLink(step, entry && describeMessage(entry.message, moduleName)),
      To: renderProcessLink(step.process, roles.get(step.process) ?? moduleName),
      Slot: slot ? renderSlotLink(step.process, slot) : "",
      Result: result ? renderSlotResult(result) : renderBadge("warning", "pending"),
      Scheduled: entry ? formatDuration(offset) : "",
      "Since its parent": entry
        ? renderBar((offsets.get(step.parent) ?? 0) / duration, offset / duration)
        : "",
    };
  });
  return renderTable(
    rows,
    "",
    shownSteps.map(({ messageId }) => messageId),
  );
}
