/** A message's sender and rivals, which change as the log grows and as their cascades settle. */

import {
  type Client,
  type Evidence,
  type HashedEntry,
  type Hex,
  readEntries,
  readEvidence,
} from "@veract/sdk";
import { SEARCHED_SLOT_COUNT } from "../../../sdk/typescript/src/client/evidence.js";
import { describeEntry, describeEvidence, renderRivals } from "../account.js";
import { type Code, UNKNOWN_CODE } from "../code.js";
import { renderFields, renderNote } from "../dom.js";
import { LiveContent } from "../live.js";
import { listNodeNames } from "../registry.js";
import { loadRivalOutcomes, type RivalOutcomes } from "../rival-outcomes.js";

/** Reading evidence again costs a replay, so this first looks for a further slot. */
async function isEvidenceCurrent(client: Client, evidence: Evidence): Promise<boolean> {
  const { entry, neighbors, lastSlot } = evidence;
  if (!neighbors.every(({ status }) => status)) return false;
  if (lastSlot >= entry.slot + SEARCHED_SLOT_COUNT) return true;
  return (
    (await readEntries(client, entry.process, lastSlot + 1n, lastSlot + 1n, { skipMarks: true }))
      .length === 0
  );
}

export function createAccount(
  client: Client,
  entry: HashedEntry,
  module: Hex | null,
  code: Code,
): LiveContent {
  const { process, slot } = entry;
  let evidence: Evidence | undefined;
  const cascadeOutcomes: RivalOutcomes = new Map();
  const renderAccount = async () => {
    if (!evidence || !(await isEvidenceCurrent(client, evidence)))
      evidence = await readEvidence(client, process, slot, module);
    await loadRivalOutcomes(client, evidence, code, cascadeOutcomes);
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
