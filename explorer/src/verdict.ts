/** Renders the result of a verification, with what it trusts. */

import { computeNetworkId, type Genesis, type Level, type VerifiedFraud } from "@veract/sdk";
import { type Fields, renderCode, renderFields, renderNotice, renderTable } from "./dom.js";
import { describeEffects } from "./effects.js";
import { describeOutcome, escapeText, formatCount, formatNodes, formatTime } from "./format.js";
import type { Task, TaskResult } from "./worker.js";

const LEVEL_DESCRIPTIONS: Record<Level, string> = {
  full: "This browser checked every signature and replayed from slot 1. It trusts no checkpoint. Messages from processes that it did not replay rest on their committees' signatures.",
  segment:
    "This browser checked every signature and replayed from the previous checkpoint. It trusts the committee that signed that checkpoint.",
};

function renderReplay(level: Level, fields: Fields): HTMLElement {
  return renderNotice(
    "success",
    `Verified at trust level: ${level}`,
    LEVEL_DESCRIPTIONS[level],
    renderFields(fields),
  );
}

function describeFraud(fraud: VerifiedFraud, genesis: Genesis): Fields {
  return {
    Culprits: formatNodes(genesis.nodes, fraud.culprits),
    ...(fraud.storageSigners.length > 0 && {
      "Storage signers": formatNodes(genesis.nodes, fraud.storageSigners),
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

/** Names what was checked, under which genesis and when. */
function describeInput(task: Task, { fileHash }: TaskResult): Fields {
  const subject: Fields =
    task.kind === "file"
      ? {
          File: `${escapeText(task.file.name)}, ${formatCount(task.file.size)} bytes`,
          ...(fileHash && { "SHA-256": renderCode(fileHash) }),
        }
      : task.kind === "cascade"
        ? { "Message id": renderCode(task.messageId) }
        : { Process: renderCode(task.process), Slot: formatCount(task.slot) };
  return {
    ...subject,
    "Network id": renderCode(computeNetworkId(task.genesis)),
    Checked: formatTime(Date.now() * 1000),
  };
}

export function renderNoVerdict(reason: string, input: Fields = {}): HTMLElement {
  return renderNotice("warning", "No verdict", reason, renderFields(input));
}

export function renderResult(result: TaskResult, task: Task): HTMLElement {
  const input = describeInput(task, result);
  switch (result.kind) {
    case "invalid":
      return renderNotice("failure", "Verification failed", result.reason, renderFields(input));
    case "inconclusive":
      return renderNoVerdict(result.reason, input);
    case "cascade":
      return renderReplay(result.level, {
        ...input,
        Replayed: `messages: ${formatCount(result.messageCount)}, processes: ${formatCount(result.processCount)}, slots: ${formatCount(result.replayedSlotCount)}`,
      });
    case "bundle":
      return renderReplay(result.level, {
        ...input,
        Process: renderCode(result.process),
        Replayed: `slots ${formatCount(result.startSlot + 1n)} to ${formatCount(result.slot)}`,
        "State root": renderCode(result.stateRoot),
        ...describeOutcome(result.result.outcome),
        ...describeEffects(result.result),
      });
    case "assignment": {
      const rows = result.entries.map(({ process, slot, messageId }) => ({
        Process: renderCode(process),
        Slot: formatCount(slot),
        Message: renderCode(messageId),
      }));
      return renderNotice(
        "success",
        "Valid assignment",
        "A storage quorum certified these slots. Nothing was replayed.",
        renderTable(rows),
        renderFields(input),
      );
    }
    case "fraud_proof":
      return renderNotice(
        "success",
        `Valid fraud proof: ${result.fraud.replaceAll("_", " ")}`,
        renderFields({ ...input, ...describeFraud(result, task.genesis) }),
      );
  }
}
