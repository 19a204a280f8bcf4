/** Renders the result of a verification, with what it trusts. */

import { computeNetworkId, type Genesis, type Level, type VerifiedFraud } from "@veract/sdk";
import { type Fields, renderCode, renderFields, renderNotice, renderTable } from "./dom.js";
import { describeOutcome, formatCount, formatNodes } from "./format.js";
import type { TaskResult } from "./worker.js";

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

export function renderResult(result: TaskResult, genesis: Genesis): HTMLElement {
  const network = { "Network id": renderCode(computeNetworkId(genesis)) };
  switch (result.kind) {
    case "invalid":
      return renderNotice("failure", "Verification failed", result.reason);
    case "inconclusive":
      return renderNotice("warning", "No verdict", result.reason);
    case "cascade":
      return renderReplay(result.level, {
        Replayed: `messages: ${formatCount(result.messageCount)}, processes: ${formatCount(result.processCount)}, slots: ${formatCount(result.replayedSlotCount)}`,
        ...network,
      });
    case "bundle":
      return renderReplay(result.level, {
        Process: renderCode(result.process),
        Replayed: `slots ${formatCount(result.startSlot + 1n)} to ${formatCount(result.slot)}`,
        "State root": renderCode(result.stateRoot),
        ...describeOutcome(result.result.outcome),
        ...network,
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
        renderFields(network),
      );
    }
    case "fraud_proof":
      return renderNotice(
        "success",
        `Valid fraud proof: ${result.fraud.replaceAll("_", " ")}`,
        renderFields({ ...describeFraud(result, genesis), ...network }),
      );
  }
}
