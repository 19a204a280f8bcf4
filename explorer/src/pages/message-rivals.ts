/** A message's sender and rivals, which change as the log grows and as their cascades settle. */

import {
  type Client,
  type Evidence,
  hasFailed,
  type HashedEntry,
  type Hex,
  type Neighbor,
  readEntries,
  readEvidence,
} from "@veract/sdk";
import { SEARCHED_SLOT_COUNT } from "../../../sdk/typescript/src/client/evidence.js";
import { describeEntry, describeEvidence, renderRivals } from "../account.js";
import { type BidOutcome, isBid } from "../bid.js";
import { findBidOutcome } from "../cascade.js";
import { type Code, UNKNOWN_CODE } from "../code.js";
import { renderFields, renderNote } from "../dom.js";
import { LiveContent } from "../live.js";
import { listNodeNames } from "../registry.js";

/** Reading evidence again costs a replay, so this first looks for a further slot. */
async function isEvidenceCurrent(client: Client, evidence: Evidence): Promise<boolean> {
  const { entry, neighbors, lastSlot } = evidence;
  if (!neighbors.every(({ status }) => status)) return false;
  if (lastSlot >= entry.slot + SEARCHED_SLOT_COUNT) return true;
  return (await readEntries(client, entry.process, lastSlot + 1n, lastSlot + 1n)).length === 0;
}

export function createAccount(
  client: Client,
  entry: HashedEntry,
  module: Hex | null,
  code: Code,
): LiveContent {
  const { process, slot } = entry;
  let evidence: Evidence | undefined;
  const cascadeOutcomes = new Map<Hex, BidOutcome | undefined>();
  // A bid may fail in another process, or get its answer beyond the searched slots.
  const loadCascadeOutcome = async (bid: Neighbor) => {
    const isDecided = bid.answer !== null || hasFailed(bid) || cascadeOutcomes.has(bid.messageId);
    if (isDecided || !bid.status || !bid.module || !isBid(bid.message, code)) return;
    const { messages, isSettled } = await client.readCascade(bid.messageId, { process });
    const outcome = findBidOutcome(
      messages.map((step) => ({ ...step, code, entry: step.parent ? undefined : bid })),
    );
    if (outcome || isSettled) cascadeOutcomes.set(bid.messageId, outcome);
  };
  const renderAccount = async () => {
    if (!evidence || !(await isEvidenceCurrent(client, evidence)))
      evidence = await readEvidence(client, process, slot, module);
    await Promise.allSettled(evidence.neighbors.map(loadCascadeOutcome));
    return [
      renderFields(describeEvidence(evidence, code, listNodeNames(client.registry))),
      ...renderRivals(evidence, code, (other) => (other ? code : UNKNOWN_CODE), cascadeOutcomes),
    ];
  };
  return new LiveContent(renderAccount, {
    placeholder: [renderFields(describeEntry(entry, code)), renderNote("Loading…")],
    keepsPlaceholder: true,
  });
}
