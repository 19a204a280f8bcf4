/** The account of one message: who signed what, when, and in which position. */

import {
  type Evidence,
  hasFailed,
  type HashedEntry,
  type Hex,
  type Neighbor,
  selectRivals,
  type TrustedState,
} from "@veract/sdk";
import { type BidOutcome, findNeighborOutcome, isBid } from "./bid.js";
import { type Code, selectOutputCode, UNKNOWN_CODE } from "./code.js";
import {
  describeMessage,
  describePayload,
  renderContent,
  renderFullSender,
  renderSender,
} from "./content.js";
import {
  type Content,
  createElement,
  type Fields,
  renderBadge,
  renderCode,
  renderList,
  renderNote,
  renderTable,
} from "./dom.js";
import {
  formatCount,
  formatDuration,
  formatNodes,
  formatTime,
  getProcessUrl,
  renderMessageLink,
  renderShortId,
  renderValue,
} from "./format.js";

/** Further trusted states are only counted. */
const MAX_LISTED_STATES = 20;

export function describeEntry(entry: HashedEntry, code: Code): Fields {
  const { message, process } = entry;
  const name = describeMessage(message, code);
  const target = createElement(
    "a",
    { href: getProcessUrl(process) },
    code.name || "process",
    " ",
    renderCode(process),
  );
  return {
    [message.kind === "client" ? "Signed by" : "Sent by"]: renderFullSender(message),
    ...(name && { Content: name }),
    ...describePayload(message, code),
    To: target,
    Scheduled: formatTime(entry.timestamp),
    Position: `slot ${formatCount(entry.slot)}`,
    "Message id": renderCode(entry.messageId),
  };
}

export function describeEvidence(
  { entry, scheduler }: Evidence,
  code: Code,
  nodeNames: string[],
): Fields {
  const signer = formatNodes(nodeNames, [scheduler]);
  return {
    ...describeEntry(entry, code),
    Position: `slot ${formatCount(entry.slot)}; ${signer} signed the slot and its time`,
  };
}

function renderRivalOutcome(rival: Neighbor, code: Code, bid: BidOutcome | undefined): Content {
  const { answer, status, slot, message } = rival;
  if (bid) return renderBadge(bid.tone, bid.title.toLowerCase());
  if (!status) return "unknown";
  if (!answer)
    return isBid(message, code)
      ? "undecided here, so it may not count"
      : "no output in these slots";
  const isWhole = answer.bytes.length === answer.size;
  const outputCode =
    isWhole && answer.slot === slot ? selectOutputCode(message, code) : UNKNOWN_CODE;
  const omission = isWhole ? "" : ` (the start of ${formatCount(answer.size)} bytes)`;
  return createElement("div", {}, renderValue(outputCode, "output", answer.bytes), omission);
}

/**
 * `code` is that of the entry, and `getCode` returns that of another module. `cascadeOutcomes` has,
 * by message id, the outcomes of bids that `evidence` does not decide.
 */
export function renderRivals(
  evidence: Evidence,
  code: Code,
  getCode: (module: Hex | null) => Code,
  cascadeOutcomes?: ReadonlyMap<Hex, BidOutcome | undefined>,
): Content[] {
  const findOutcome = (neighbor: Neighbor) =>
    findNeighborOutcome(neighbor, getCode(neighbor.module)) ??
    cascadeOutcomes?.get(neighbor.messageId);
  const { entry, neighbors, searchedSlots } = evidence;
  const range = `slots ${searchedSlots.map(formatCount).join(" to ")}`;
  const isRejected = (neighbor: Neighbor) =>
    hasFailed(neighbor) || findOutcome(neighbor)?.tone === "failure";
  const rejectedLinks = neighbors
    .filter(isRejected)
    .flatMap((neighbor) => [", ", renderMessageLink(neighbor, formatCount(neighbor.slot))]);
  const rejections =
    rejectedLinks.length > 0
      ? renderNote(
          "The signed messages in these slots were rejected, and are no rivals: ",
          ...rejectedLinks.slice(1),
          ".",
        )
      : "";
  const rivals = selectRivals(evidence, (neighbor) => !isRejected(neighbor));
  if (rivals.length === 0) return [renderNote(`No rival is in ${range}.`), rejections];
  const describeOrder = ({ slot, timestamp }: HashedEntry) => {
    if (slot === entry.slot) return createElement("strong", {}, "this message");
    return slot < entry.slot
      ? `${formatDuration(entry.timestamp - timestamp)} before`
      : `${formatDuration(timestamp - entry.timestamp)} after`;
  };
  const entries: (Neighbor | HashedEntry)[] = [...rivals, entry].sort((first, second) =>
    Number(first.slot - second.slot),
  );
  const rows = entries.map((rival) => ({
    Slot: renderMessageLink(rival, formatCount(rival.slot)),
    Order: describeOrder(rival),
    From: renderSender(rival.message),
    Content: renderContent(rival.message, "answer" in rival ? getCode(rival.module) : code),
    Outcome:
      "answer" in rival ? renderRivalOutcome(rival, getCode(rival.module), findOutcome(rival)) : "",
  }));
  return [
    renderNote(`The nearest signed messages to the same process, in ${range}.`),
    renderTable(
      rows,
      "",
      entries.map(({ messageId }) => messageId),
    ),
    rejections,
  ];
}

/** Lists what a replay from `states`, or else from slot 1, takes on trust. */
export function renderTrusts(
  states: TrustedState[],
  nodeNames: string[],
  isOnline: boolean,
): HTMLElement {
  const stateItems = states
    .slice(0, MAX_LISTED_STATES)
    .map(({ process, slot, signers }) => [
      `${formatNodes(nodeNames, signers)}, for the state of process `,
      renderShortId(process),
      ` at slot ${formatCount(slot)}, where a replay starts.`,
    ]);
  if (states.length > MAX_LISTED_STATES)
    stateItems.push([
      `Committees, for ${formatCount(states.length - MAX_LISTED_STATES)} more states.`,
    ]);
  const items = [
    [
      "A majority of storage nodes, for the order of each log. A scheduler chooses that order among messages that arrive together.",
    ],
    ...(states.length > 0
      ? stateItems
      : [["No compute unit for any state: the replay starts at slot 1."]]),
    ["The senders' committees, for messages from slots that were not replayed."],
    ...(isOnline
      ? [["The process's committee, for the rivals' outcomes and for anything about later slots."]]
      : []),
  ];
  return renderList(items);
}

/** Lists what lies outside any replay of the process of `entry` up to `lastSlot`. */
export function listOmissions(entry: HashedEntry, lastSlot: bigint, code: Code): Content[][] {
  const example = isBid(entry.message, code)
    ? ", such as later bids, the auction's close and its winner"
    : "";
  const origin =
    entry.message.kind === "delivery"
      ? [
          [
            "The start of the cascade: what made process ",
            renderShortId(entry.message.source),
            " send this message.",
          ],
        ]
      : [];
  return [
    ...origin,
    [`A replay of the slots of this process after ${formatCount(lastSlot)}${example}.`],
  ];
}
