/** Renders the result of a verification as a report, with its input and what it trusts. */

import {
  computeNetworkId,
  type FileHistory,
  type Hex,
  type Level,
  ModuleInterface,
  type TrustedState,
  type VerifiedFraud,
} from "@veract/sdk";
import {
  describeEntry,
  describeEvidence,
  listOmissions,
  renderRivals,
  renderTrusts,
} from "./account.js";
import {
  applyStanding,
  findNeighborOutcome,
  LEADING,
  OVERTAKEN,
  renderStanding,
  type Standing,
} from "./bid.js";
import { findBidOutcome, listAnswers, renderOutcome, renderTimeline } from "./cascade.js";
import { type Code, selectOutputCode, UNKNOWN_CODE } from "./code.js";
import {
  type Content,
  createElement,
  type Fields,
  renderCode,
  renderFields,
  renderList,
  renderNote,
  renderNotice,
  type Tone,
} from "./dom.js";
import { describeEffects } from "./effects.js";
import { explainInvalidFile, HELD_CASCADE, renderDetails } from "./errors.js";
import {
  describeOutcome,
  escapeText,
  formatCount,
  formatNodes,
  formatTime,
  renderBytes,
  renderProcessLink,
} from "./format.js";
import { getModuleName, isServedNetwork } from "./network.js";
import { renderRefuted } from "./refutations.js";
import { renderReportControls } from "./report.js";
import type { RivalOutcomes } from "./rival-outcomes.js";
import type { Task, TaskResult } from "./worker.js";

/** A report lists no more messages, though its verdict and its outcome cover all. */
const MAX_REPORTED_MESSAGES = 2000;
const LEVEL_DESCRIPTIONS: Record<Level, string> = {
  full: "This browser checked every signature and replayed from slot 1.",
  segment:
    "This browser checked every signature and replayed from a state that a committee signed.",
};

const ENDED_HISTORY =
  "The file is of a history that has ended: the network has recovered from a loss of data since it was written.";
/** How the history changes a valid verdict. Only the current one is a success. */
const HISTORY_NOTICES: Record<FileHistory, { tone: Tone; title?: string; text: string }> = {
  current: {
    tone: "success",
    text: "It is of the network's current history. A restore after this check is not covered.",
  },
  unchecked: {
    tone: "neutral",
    text: "Later restores are not covered, because the network was not reached. One may have erased what this file shows.",
  },
  kept: { tone: "neutral", text: `${ENDED_HISTORY} The current history has kept what it shows.` },
  ended: {
    tone: "warning",
    title: "No verdict on the current history",
    text: `${ENDED_HISTORY} Its signatures are valid, but the current history does not confirm it.`,
  },
  lost: {
    tone: "failure",
    title: "Not in the current history",
    text: `${ENDED_HISTORY} Its signatures are valid, but the network has lost its slots, and may have bound them to other messages. This report shows only what happened before that.`,
  },
};

/** What an online verification has read from the committees, besides what it has replayed. */
export interface AuctionFacts {
  /** That of a bid whose cascade was verified. */
  standing?: Standing | undefined;
  rivalOutcomes?: RivalOutcomes;
}

type ResultOf<Kind> = TaskResult & { kind: Kind };

function renderPart(title: string, ...children: Content[]): HTMLElement {
  return createElement("div", {}, createElement("h3", {}, title), ...children);
}

/** Names what was checked, under which genesis and when. */
function describeInput(task: Task, { fileHash, trustsAdministrators }: TaskResult): Fields {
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
    ...(trustsAdministrators && {
      "Also trusts":
        "Every past administrator key, because no majority of the storage nodes of the genesis has certified the file.",
    }),
    Checked: formatTime(Date.now() * 1000),
  };
}

/** Returns the function that gives the code of each module that the verification loaded. */
function createCodeLookup({ descriptions }: TaskResult): (module: Hex | null) => Code {
  const codes = new Map<Hex | null, Code>();
  for (const [module, description] of descriptions ?? []) {
    codes.set(module, {
      name: getModuleName(module),
      description:
        description === undefined ? undefined : ModuleInterface.fromDescription(description),
    });
  }
  return (module) => codes.get(module) ?? UNKNOWN_CODE;
}

function renderLimits(
  { nodeNames, level, history }: ResultOf<"bundle" | "cascade">,
  task: Task,
  trustedStates: TrustedState[],
  omissions: Content[][],
): Content[] {
  const revocations =
    history === "unchecked" && level === "segment"
      ? [["Fraud proofs against the trusted states that the file omits. Its writer can omit any."]]
      : [];
  return [
    renderPart("This verdict trusts", renderTrusts(trustedStates, nodeNames, task.kind !== "file")),
    renderPart("This verdict does not cover", renderList([...omissions, ...revocations])),
  ];
}

function renderBundle(result: ResultOf<"bundle">, task: Task, auction: AuctionFacts): Content[] {
  const { evidence, nodeNames, trustedState, controller, upgrades, isRetired, module } = result;
  const getCode = createCodeLookup(result);
  const [code, sentCount] = [getCode(module), result.result.outbox.length];
  const omissions = listOmissions(evidence.entry, result.slot, code);
  if (sentCount > 0) {
    omissions.unshift([
      `What became of the messages that this slot sent (${formatCount(sentCount)}), which may decide its outcome. The bundle of the message's cascade proves that.`,
    ]);
  }
  return [
    renderPart(
      `The message in slot ${formatCount(result.slot)}`,
      renderFields({
        ...describeEvidence(evidence, code, nodeNames),
        ...describeOutcome(result.result.outcome, selectOutputCode(evidence.entry.message, code)),
        ...describeEffects(result.result, code),
      }),
    ),
    renderPart("Its position", ...renderRivals(evidence, code, getCode, auction.rivalOutcomes)),
    renderPart(
      "The replay",
      renderFields({
        Replayed: `slots ${formatCount(result.startSlot + 1n)} to ${formatCount(result.slot)}`,
        "State root": renderCode(result.stateRoot),
        ...(module && { Module: renderCode(module) }),
        ...(controller && { "Code controlled by": renderCode(controller) }),
        ...(upgrades.length > 0 && { Upgrades: formatCount(upgrades.length) }),
        ...(isRetired && { Retired: "yes, so every later message fails" }),
      }),
    ),
    ...renderLimits(result, task, trustedState ? [trustedState] : [], omissions),
  ];
}

function renderCascade(result: ResultOf<"cascade">, task: Task, auction: AuctionFacts): Content[] {
  const { messages, evidence, nodeNames, trustedStates } = result;
  const { standing } = auction;
  const getCode = createCodeLookup(result);
  const steps = messages.map((message) => ({
    ...message,
    ...message.entry,
    code: getCode(message.module),
  }));
  const [code, firstResult] = [steps[0]?.code ?? UNKNOWN_CODE, steps[0]?.result];
  const [bid, answerSlot] = [findBidOutcome(steps), listAnswers(steps)[0]?.result.slot ?? 0n];
  const successor = evidence.neighbors.find(
    (other) =>
      findNeighborOutcome(other, getCode(other.module)) === LEADING &&
      (other.answer?.slot ?? 0n) > answerSlot,
  );
  const isOvertaken = bid === LEADING && !standing && successor !== undefined;
  const lastSlot =
    task.kind === "file"
      ? evidence.lastSlot
      : steps.reduce(
          (last, { process, slot }) =>
            process === evidence.entry.process && slot > last ? slot : last,
          0n,
        );
  const omissions = [
    ...listOmissions(evidence.entry, lastSlot, code),
    ["The later effects of any timers that these messages set."],
  ];
  const omittedCount = steps.length - MAX_REPORTED_MESSAGES;
  return [
    evidence.entry.message.kind === "delivery"
      ? renderNotice(
          "warning",
          "Only a part of a cascade",
          "Another process sent the first message of this file. The file does not show who started the cascade, or with what outcome.",
        )
      : "",
    renderPart(
      "The outcome",
      renderOutcome(steps, isOvertaken ? OVERTAKEN : applyStanding(bid, standing)),
      ...(standing && bid === LEADING
        ? [
            renderStanding(standing, true),
            renderNote(
              "The auction's committee signed that state. The bid's bundle does not prove it.",
            ),
          ]
        : []),
    ),
    renderPart(
      "The first message",
      renderFields({
        ...describeEvidence(evidence, code, nodeNames),
        ...(firstResult && describeEffects(firstResult, code)),
      }),
    ),
    renderPart("Its position", ...renderRivals(evidence, code, getCode, auction.rivalOutcomes)),
    renderPart(
      "All that it caused",
      renderTimeline(steps, steps.slice(0, MAX_REPORTED_MESSAGES)),
      omittedCount > 0
        ? renderNote(`${formatCount(omittedCount)} more messages were verified.`)
        : "",
    ),
    ...renderLimits(result, task, trustedStates, omissions),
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
  tone: Tone,
  title: string,
  summary: Content[],
  input: Fields,
  parts: Content[] = [],
): HTMLElement {
  const report = createElement("div", { class: "report" });
  const controls = renderReportControls(report);
  report.append(renderNotice(tone, title, ...summary, renderFields(input), controls), ...parts);
  return report;
}

function renderValidReport(
  history: FileHistory,
  title: string,
  summary: string,
  input: Fields,
  parts: Content[],
): HTMLElement {
  const notice = HISTORY_NOTICES[history];
  const caveat = history === "unchecked" ? ", but not compared with the network" : "";
  return renderReport(
    notice.tone,
    notice.title ?? title + caveat,
    [summary, notice.text],
    input,
    parts,
  );
}

export function renderNoVerdict(explanation: Content[]): HTMLElement {
  return renderNotice("warning", "No verdict", ...explanation);
}

export function renderResult(result: TaskResult, task: Task, auction: AuctionFacts): HTMLElement {
  const report = renderConclusion(result, task, auction);
  // Following a link must not end the verdict, and a page knows only the network that served it.
  const hasPages = isServedNetwork(task.genesis);
  for (const link of report.querySelectorAll("a")) {
    if (hasPages) link.target = "_blank";
    else link.removeAttribute("href");
  }
  return report;
}

function renderConclusion(result: TaskResult, task: Task, auction: AuctionFacts): HTMLElement {
  const input = describeInput(task, result);
  switch (result.kind) {
    case "invalid": {
      const explanation =
        task.kind === "file"
          ? explainInvalidFile(result.reason)
          : "The network's data fails a check, or contradicts the replay.";
      return renderReport(
        "failure",
        "Verification failed",
        renderDetails(explanation, result.reason),
        input,
      );
    }
    case "unreadable":
      return renderReport(
        "warning",
        "No verdict",
        ["The file cannot be read, or has changed. Choose it again."],
        input,
      );
    case "inconclusive": {
      const explanation = result.reason.endsWith(" is paused")
        ? HELD_CASCADE
        : "Data or this browser's resources were unavailable.";
      return renderReport(
        "warning",
        "No verdict",
        renderDetails(explanation, result.reason),
        input,
      );
    }
    case "cascade":
    case "bundle":
      return renderValidReport(
        result.history,
        `Verified at trust level: ${result.level}`,
        LEVEL_DESCRIPTIONS[result.level],
        input,
        [
          ...renderRefuted(
            task.kind === "file" ? result.evidence.entry.process : task.process,
            result,
            result.nodeNames,
          ),
          ...(result.kind === "bundle"
            ? renderBundle(result, task, auction)
            : renderCascade(result, task, auction)),
        ],
      );
    case "assignment": {
      const parts = result.entries.map((entry) =>
        renderPart(
          `Slot ${formatCount(entry.slot)}`,
          renderFields(describeEntry(entry, UNKNOWN_CODE)),
        ),
      );
      return renderValidReport(
        result.history,
        "Valid assignment",
        "A majority of storage nodes certified these slots. Nothing was replayed, so the outcome is not proved.",
        input,
        parts,
      );
    }
    case "answer":
      return renderValidReport(
        result.history,
        "Valid answer",
        "The process's committee signed this answer for a certified slot. Nothing was replayed, and later slots are not covered.",
        input,
        [
          renderFields({
            Process: renderProcessLink(result.process),
            Slot: formatCount(result.slot),
            Scheduled: formatTime(result.timestamp),
            Query: renderBytes(result.query),
            ...describeOutcome(result.outcome),
            "Signed by": formatNodes(result.nodeNames, result.signers),
          }),
        ],
      );
    case "fraud_proof":
      return renderValidReport(
        result.history,
        `Valid fraud proof: ${result.fraud.replaceAll("_", " ")}`,
        "The signatures in this file contradict each other or a replay.",
        input,
        [renderFields(describeFraud(result, result.nodeNames))],
      );
  }
}
