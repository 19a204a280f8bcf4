/** The outcome and the timeline of a cascade. */

import { type ExecutionResult, hasFailure, type HashedEntry, type Hex } from "@veract/sdk";
import {
  type BidOutcome,
  convertBidOutput,
  isBid,
  NO_ESCROW,
  OUTBID,
  REJECTED,
  UNRESERVED,
} from "./bid.js";
import { type Code, selectOutputCode } from "./code.js";
import { describeMessage, renderPayload } from "./content.js";
import { type Content, createElement, renderBadge, renderNotice, renderTable } from "./dom.js";
import { renderSlotResult } from "./effects.js";
import {
  formatCount,
  formatDuration,
  renderMessageLink,
  renderOutput,
  renderProcessLink,
  renderSlotLink,
} from "./format.js";
import { decodeMarketMessage, ESCROW_ROLES } from "./market.js";

/** A bid's `Reserve` is the fourth message that runs. Until its answer, the cascade has no branch. */
const RESERVE_INDEX = 3;
/** The answer to a funded bid ends its slot's outbox with a `Release` and two notices. */
const RELEASE_OUTBOX_INDEX = -3;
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
  code: Code;
}

function getMarketName({ entry, code }: Step): string | undefined {
  return entry && decodeMarketMessage(entry.message, code.name)?.name;
}

/** Returns the steps with an output from the first step's process, which is its answer. */
export function listAnswers(steps: Step[]): (Step & { result: ExecutionResult })[] {
  return steps.flatMap(({ result, ...step }) =>
    step.process === steps[0]?.process &&
    result?.outcome.status === "success" &&
    result.outcome.output.length > 0
      ? { ...step, result }
      : [],
  );
}

/** Returns whether the message `messageId`, or its deferred copy, has run successfully. */
function hasSucceeded(steps: Step[], messageId: Hex | undefined): boolean {
  const result = steps.find((step) => step.messageId === messageId)?.result;
  return result?.outcome.status === "deferred"
    ? hasSucceeded(steps, result.outbox.at(-1)?.messageId)
    : result?.outcome.status === "success";
}

/** Returns undefined unless the first step is a bid that has been decided. */
export function findBidOutcome(steps: Step[]): BidOutcome | undefined {
  if (!steps[0] || !isBid(steps[0].entry?.message, steps[0].code)) return undefined;
  const [answer] = listAnswers(steps);
  if (answer) {
    const outcome = convertBidOutput(answer.result.outcome.output);
    if (outcome !== OUTBID) return outcome;
    const funds = hasSucceeded(steps, answer.result.outbox.at(RELEASE_OUTBOX_INDEX)?.messageId)
      ? "Its funds were released."
      : "Its escrow agent still holds its funds.";
    return { ...OUTBID, meaning: `${OUTBID.meaning} ${funds}` };
  }
  const outcomes = steps
    .flatMap(({ result }) => result?.outcome ?? [])
    .filter(({ status }) => status !== "deferred");
  const index = outcomes.findIndex(({ status }) => status !== "success");
  if (index < 0 || index > RESERVE_INDEX) return undefined;
  if (index === 0) return REJECTED;
  const lacksEscrow = index === RESERVE_INDEX && outcomes[index]?.status.startsWith("not_spawned");
  return lacksEscrow ? NO_ESCROW : UNRESERVED;
}

function describeProgress(steps: Step[]): string {
  const count = `${formatCount(steps.length)} ${steps.length === 1 ? "message" : "messages"}`;
  const pendingCount = steps.filter(({ result }) => !result).length;
  const subject = steps[0]?.entry?.message.kind === "delivery" ? "This part of the cascade" : "It";
  if (pendingCount > 0) return `${count} so far, ${formatCount(pendingCount)} without a result.`;
  const times = steps.flatMap(({ entry }) => entry?.timestamp ?? []);
  const [startTime = 0n] = times;
  if (times.length < steps.length || steps.length === 1) return `${subject} settled with ${count}.`;
  const endTime = times.reduce((latest, time) => (time > latest ? time : latest));
  return `${subject} settled with ${count}. The last was scheduled ${formatDuration(endTime - startTime)} after the first.`;
}

/** Renders the first few of `lines`, and counts the others. */
function renderLines(lines: (() => Content[])[], noun: string): Content[] {
  const omittedCount = lines.length - MAX_LISTED_ITEMS;
  return [
    ...lines
      .slice(0, MAX_LISTED_ITEMS)
      .map((line) => createElement("div", { class: "line" }, ...line())),
    ...(omittedCount > 0 ? [`Further ${noun} in the cascade: ${formatCount(omittedCount)}.`] : []),
  ];
}

/**
 * Returns, by message id, the sender of each early message that a spawn has released, and the same for
 * its descendants. A parent precedes its children in `steps`.
 */
function findEarlySenders(steps: Step[]): Map<Hex | null, Hex> {
  const [spawnIds, senders] = [new Set<Hex | null>(), new Map<Hex | null, Hex>()];
  for (const { messageId, parent, entry } of steps) {
    const body = entry?.message.kind === "delivery" ? entry.message.body : undefined;
    if (body?.spawn) spawnIds.add(messageId);
    const sender =
      (spawnIds.has(parent) ? body?.deferral?.sender : undefined) ?? senders.get(parent);
    if (sender) senders.set(messageId, sender);
  }
  return senders;
}

/** Says what the first message achieved, and names failures anywhere in its cascade. */
export function renderOutcome(steps: Step[], bid = findBidOutcome(steps)): HTMLElement {
  const failures = steps.flatMap(({ result }) => (result && hasFailure(result) ? result : []));
  const earlySenders = findEarlySenders(steps);
  const failureLines = failures.map((result) => () => {
    const sender = earlySenders.get(result.messageId);
    return [
      renderProcessLink(result.process),
      ` in slot ${formatCount(result.slot)}`,
      ...(sender
        ? [
            ", caused by a message that ",
            renderProcessLink(sender),
            " sent before its target's spawn",
          ]
        : []),
      ": ",
      renderSlotResult(result),
    ];
  });
  const earlyLines = steps
    .filter(({ result }) => result?.outcome.status === "not_spawned_yet")
    .map(({ process }) => () => [
      renderProcessLink(process),
      " was not spawned yet. Its message is kept, and runs in a later slot if a process spawns that id.",
    ]);
  const outputLines = listAnswers(steps).map(({ result, entry, code }) => () => [
    `Output in slot ${formatCount(result.slot)}: `,
    renderOutput(result.outcome, selectOutputCode(entry?.message, code)),
  ]);
  const details = bid ? [bid.meaning] : renderLines(outputLines, "outputs");
  const lines = [
    ...details,
    ...renderLines(failureLines, "failures"),
    ...renderLines(earlyLines, "early messages"),
    describeProgress(steps),
  ];
  if (failures.length > 0) {
    const title = `${formatCount(failures.length)} of ${formatCount(steps.length)} messages failed`;
    return renderNotice("failure", bid ? `${bid.title}, and ${title}` : title, ...lines);
  }
  if (bid) return renderNotice(bid.tone, bid.title, ...lines);
  if (earlyLines.length > 0)
    return renderNotice("warning", "A message reached an id without a process", ...lines);
  return steps.every(({ result }) => result)
    ? renderNotice("neutral", "No message failed", ...lines)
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
  // The names of the example market's messages say what they hold.
  const hasPayloads = shownSteps.some((step) => step.entry && !getMarketName(step));
  const rows = shownSteps.map(({ entry, result, code, ...step }) => {
    const offset = offsets.get(step.messageId) ?? 0;
    const slot = entry?.slot ?? result?.slot;
    return {
      Hop: String(step.depth),
      Message: renderMessageLink(step, entry && describeMessage(entry.message, code)),
      To: renderProcessLink(step.process, roles.get(step.process) ?? code.name),
      Slot: slot ? renderSlotLink(step.process, slot) : "",
      ...(hasPayloads && { Payload: entry ? renderPayload(entry.message, code) : "" }),
      Result: result
        ? renderSlotResult(result, selectOutputCode(entry?.message, code))
        : renderBadge("warning", "no result"),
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
