/** Renders the result of a verification as a report, with its input and what it trusts. */

import { computeNetworkId, type Level, type VerifiedFraud } from "@veract/sdk";
import { describeEntry, describeEvidence, renderRivals, renderTrusts } from "./account.js";
import { renderOutcome, renderTimeline } from "./cascade.js";
import {
  type Content,
  createElement,
  type Fields,
  renderCode,
  renderFields,
  renderNote,
  renderNotice,
} from "./dom.js";
import { describeEffects } from "./effects.js";
import { explainInvalidFile, renderDetails } from "./errors.js";
import { describeOutcome, escapeText, formatCount, formatNodes, formatTime } from "./format.js";
import { getModuleName } from "./network.js";
import { renderReportControls } from "./report.js";
import type { Task, TaskResult } from "./worker.js";

/** A report lists no more messages, though its verdict and its outcome cover all. */
const MAX_REPORTED_MESSAGES = 2000;
const LEVEL_DESCRIPTIONS: Record<Level, string> = {
  full: "This browser checked every signature and replayed from slot 1.",
  segment:
    "This browser checked every signature and replayed from a state that a committee signed.",
};

type ResultOf<Kind> = TaskResult & { kind: Kind };

function renderPart(title: string, ...children: Content[]): HTMLElement {
  return createElement("div", {}, createElement("h3", {}, title), ...children);
}

/** Names what was checked, under which genesis and when. */
function describeInput(task: Task, { fileHash }: TaskResult): Fields {
  const subject: Fields =
    task.kind === "file"
      ? {
          File: `${escapeText(task.file.name)}, ${formatCount(task.file.size)} bytes`,
          ...(fileHash && { "SHA-256": renderCode(fileHash) }),
        }
      : task.kind === "cascade"
        ? { Message: renderCode(task.messageId) }
        : { Process: renderCode(task.process), Slot: formatCount(task.slot) };
  return {
    ...subject,
    "Network id": renderCode(computeNetworkId(task.genesis)),
    Checked: formatTime(Date.now() * 1000),
  };
}

function renderBundle(result: ResultOf<"bundle">): Content[] {
  const { evidence, nodeNames, trustedState, controller, upgrades } = result;
  const moduleName = getModuleName(result.module);
  const sentCount = result.result.outbox.length;
  return [
    renderPart(
      `The message in slot ${formatCount(result.slot)}`,
      renderFields({
        ...describeEvidence(evidence, moduleName, nodeNames),
        ...describeOutcome(result.result.outcome),
        ...describeEffects(result.result),
      }),
      sentCount > 0
        ? renderNote(
            `This slot sent ${formatCount(sentCount)} more. The bundle of the message's cascade proves what became of them.`,
          )
        : "",
    ),
    // The messages before an upgrade were for another module.
    renderPart("Its position", ...renderRivals(evidence, upgrades.length > 0 ? "" : moduleName)),
    renderPart(
      "The replay",
      renderFields({
        Replayed: `slots ${formatCount(result.startSlot + 1n)} to ${formatCount(result.slot)}`,
        "State root": renderCode(result.stateRoot),
        ...(controller && { "Code controlled by": renderCode(controller) }),
        ...(upgrades.length > 0 && { Upgrades: formatCount(upgrades.length) }),
      }),
    ),
    renderPart("This verdict trusts", renderTrusts(trustedState ? [trustedState] : [], nodeNames)),
  ];
}

function renderCascade({
  messages,
  evidence,
  nodeNames,
  trustedStates,
}: ResultOf<"cascade">): Content[] {
  const moduleNames = new Map(
    [...new Set(messages.map(({ module }) => module))].map((module) => [
      module,
      getModuleName(module),
    ]),
  );
  const steps = messages.map((message) => ({
    ...message,
    ...message.entry,
    moduleName: moduleNames.get(message.module) ?? "",
  }));
  const moduleName = steps[0]?.moduleName ?? "";
  const omittedCount = steps.length - MAX_REPORTED_MESSAGES;
  return [
    renderPart("The outcome", renderOutcome(steps)),
    renderPart(
      "The first message",
      renderFields(describeEvidence(evidence, moduleName, nodeNames)),
    ),
    renderPart("Its position", ...renderRivals(evidence, moduleName)),
    renderPart(
      "All that it caused",
      renderTimeline(steps, steps.slice(0, MAX_REPORTED_MESSAGES)),
      omittedCount > 0
        ? renderNote(`${formatCount(omittedCount)} more messages were verified.`)
        : "",
    ),
    renderPart("This verdict trusts", renderTrusts(trustedStates, nodeNames)),
  ];
}

function describeFraud(fraud: VerifiedFraud, nodeNames: string[]): Fields {
  return {
    Culprits: formatNodes(nodeNames, fraud.culprits),
    ...(fraud.storageSigners.length > 0 && {
      "Storage signers": formatNodes(nodeNames, fraud.storageSigners),
    }),
    Cause: fraud.cause,
    Process: renderCode(fraud.process),
    Slot: formatCount(fraud.slot),
    Trusts:
      fraud.trustedCheckpoint === null
        ? "no checkpoint"
        : `the checkpoint at slot ${formatCount(fraud.trustedCheckpoint)}`,
  };
}

function renderReport(
  title: string,
  summary: string,
  input: Fields,
  parts: Content[],
): HTMLElement {
  const report = createElement("div", { class: "report" });
  const verdict = renderNotice(
    "success",
    title,
    summary,
    renderFields(input),
    renderReportControls(report),
  );
  report.append(verdict, ...parts);
  return report;
}

export function renderNoVerdict(explanation: Content[], input: Fields = {}): HTMLElement {
  return renderNotice("warning", "No verdict", ...explanation, renderFields(input));
}

export function renderResult(result: TaskResult, task: Task): HTMLElement {
  const input = describeInput(task, result);
  switch (result.kind) {
    case "invalid": {
      const explanation =
        task.kind === "file"
          ? explainInvalidFile(result.reason)
          : "The network's data fails a check, or contradicts the replay.";
      return renderNotice(
        "failure",
        "Verification failed",
        ...renderDetails(explanation, result.reason),
        renderFields(input),
      );
    }
    case "unreadable":
      return renderNoVerdict(["The file cannot be read, or has changed. Choose it again."], input);
    case "inconclusive":
      return renderNoVerdict(
        renderDetails("Data or this browser's resources were unavailable.", result.reason),
        input,
      );
    case "cascade":
    case "bundle": {
      const parts = result.kind === "bundle" ? renderBundle(result) : renderCascade(result);
      return renderReport(
        `Verified at trust level: ${result.level}`,
        LEVEL_DESCRIPTIONS[result.level],
        input,
        parts,
      );
    }
    case "assignment": {
      const parts = result.entries.map((entry) =>
        renderPart(`Slot ${formatCount(entry.slot)}`, renderFields(describeEntry(entry, ""))),
      );
      return renderReport(
        "Valid assignment",
        "A majority of storage nodes certified these slots. Nothing was replayed, so the outcome is not proved.",
        input,
        parts,
      );
    }
    case "fraud_proof":
      return renderReport(
        `Valid fraud proof: ${result.fraud.replaceAll("_", " ")}`,
        "The signatures in this file contradict each other or a replay.",
        input,
        [renderFields(describeFraud(result, result.nodeNames))],
      );
  }
}
