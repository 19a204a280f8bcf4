/** Shows the messages that convicted compute units have forged. */

import {
  type Client,
  findRefutedMessages,
  hasDisputes,
  type Hex,
  type RefutedMessages,
} from "@veract/sdk";
import { type Content, createElement, renderNotice, renderTable } from "./dom.js";
import {
  formatCount,
  formatNodes,
  renderMessageLink,
  renderShortId,
  renderSlotLink,
} from "./format.js";
import { LiveContent } from "./live.js";

const MAX_LISTED_MESSAGES = 100;

/** Returns nothing for a clean log. */
export function renderRefuted(
  process: Hex,
  { refutedMessages, trustedSourceStates, disputedSlots }: RefutedMessages,
  nodeNames: readonly string[],
): Content[] {
  const rows = refutedMessages.slice(0, MAX_LISTED_MESSAGES).map((message) => ({
    Slot: createElement(
      "span",
      {},
      renderSlotLink(process, message.slot),
      message.originalSlot ? `, deferred from ${formatCount(message.originalSlot)}` : "",
    ),
    Message: renderMessageLink({ process, messageId: message.messageId }),
    Cascade: renderShortId(message.cascade),
    "Not sent by": renderShortId(message.source),
    "Attested by": formatNodes(nodeNames, message.attesters),
  }));
  const trustedUnits = [...new Set(trustedSourceStates.flatMap(({ signers }) => signers))];
  const trust =
    trustedUnits.length > 0
      ? ` The replays start at checkpoints of ${formatNodes(nodeNames, trustedUnits)}.`
      : "";
  const notices = [
    rows.length > 0 &&
      renderNotice(
        "failure",
        `Refuted messages: ${formatCount(refutedMessages.length)}`,
        `The replay of their senders does not send them. They keep their slots and their effects. A message's page shows what followed from it.`,
        renderTable(rows),
      ),
    disputedSlots.length > 0 &&
      renderNotice(
        "warning",
        `Disputed messages: ${formatCount(disputedSlots.length)}`,
        `Their attestations are discredited, and they may be true or false: their senders were not replayed from slot 1.${trust} The first is in slot ${formatCount(disputedSlots[0] ?? 0n)}.`,
      ),
  ];
  return notices.filter((notice) => notice !== false);
}

/** Names the refuted messages in the slots that `getRange` returns. */
export function createRefutedNotice(
  client: Client,
  process: Hex,
  getRange: () => { from: bigint; to: bigint },
): LiveContent {
  const load = async () => {
    if (!hasDisputes(client.registry)) return [];
    const refuted = await findRefutedMessages(client, process, getRange());
    return renderRefuted(
      process,
      refuted,
      client.registry.nodes.map(({ name }) => name),
    );
  };
  const getKey = () => `${getRange().from}/${getRange().to}/${client.registry.convictions.length}`;
  return new LiveContent(load, { placeholder: [], getKey });
}
