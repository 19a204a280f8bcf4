/** The account of one message: who signed what, when, and in which position. */

import type { Evidence, HashedEntry, TrustedState } from "@veract/sdk";
import {
  describeMessage,
  renderContent,
  renderFullSender,
  renderPayload,
  renderSender,
} from "./content.js";
import {
  type Content,
  createElement,
  type Fields,
  renderCode,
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
} from "./format.js";

/** Further trusted states are only counted. */
const MAX_LISTED_STATES = 20;

export function describeEntry(entry: HashedEntry, moduleName: string): Fields {
  const { message, process } = entry;
  const name = describeMessage(message, moduleName);
  const target = createElement(
    "a",
    { href: getProcessUrl(process) },
    moduleName || "process",
    " ",
    renderCode(process),
  );
  return {
    [message.kind === "client" ? "Signed by" : "Sent by"]: renderFullSender(message),
    ...(name && { Content: name }),
    ...(message.kind !== "timer" && { Payload: renderPayload(message) }),
    To: target,
    Scheduled: formatTime(entry.timestamp),
    Position: `slot ${formatCount(entry.slot)}`,
    "Message id": renderCode(entry.messageId),
  };
}

export function describeEvidence(
  { entry, scheduler }: Evidence,
  moduleName: string,
  nodeNames: string[],
): Fields {
  const signer = formatNodes(nodeNames, [scheduler]);
  return {
    ...describeEntry(entry, moduleName),
    Position: `slot ${formatCount(entry.slot)}; ${signer} signed the slot and its time`,
  };
}

export function renderRivals(
  { entry, rivals, searchedSlots }: Evidence,
  moduleName: string,
): Content[] {
  const range = `slots ${searchedSlots.map(formatCount).join(" to ")}`;
  if (rivals.length === 0) return [renderNote(`No other signed message is in ${range}.`)];
  const describeOrder = ({ slot, timestamp }: HashedEntry) => {
    if (slot === entry.slot) return createElement("strong", {}, "this message");
    return slot < entry.slot
      ? `${formatDuration(entry.timestamp - timestamp)} before`
      : `${formatDuration(timestamp - entry.timestamp)} after`;
  };
  const entries = [...rivals, entry].sort((first, second) => Number(first.slot - second.slot));
  const rows = entries.map((rival) => ({
    Slot: renderMessageLink(rival, formatCount(rival.slot)),
    Order: describeOrder(rival),
    From: renderSender(rival.message),
    Content: renderContent(rival.message, moduleName),
  }));
  return [
    renderNote(`The nearest signed messages to the same process, in ${range}.`),
    renderTable(
      rows,
      "",
      entries.map(({ messageId }) => messageId),
    ),
  ];
}

/** Lists what a replay from `states`, or else from slot 1, takes on trust. */
export function renderTrusts(states: TrustedState[], nodeNames: string[]): HTMLElement {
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
  ];
  return createElement("ul", {}, ...items.map((item) => createElement("li", {}, ...item)));
}
