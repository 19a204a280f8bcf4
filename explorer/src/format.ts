/** Renders protocol values. */

import { decodeText, encodeHex, type Hex, type Message, type Outcome } from "@veract/sdk";
import { getMessageName } from "@veract/sdk/market";
import { type Content, createElement, type Fields, renderBadge, renderCode } from "./dom.js";

const PREVIEW_CHARACTERS = 40;
const SHORT_ID_DIGITS = 10;

export function formatCount(count: number | bigint): string {
  return count.toLocaleString("en-US");
}

export function formatTime(microseconds: number | bigint): string {
  return new Date(Number(microseconds) / 1000).toISOString().replace("T", " ").replace("Z", " UTC");
}

export function formatNodes(nodes: readonly { name: string }[], ids: readonly number[]): string {
  return ids.map((id) => nodes[id]?.name ?? `node ${id}`).join(", ") || "none";
}

export function renderShortId(id: Hex): HTMLElement {
  return createElement("code", { title: id }, `${id.slice(0, SHORT_ID_DIGITS)}…`);
}

export function getProcessUrl(process: Hex, slot?: bigint): string {
  return `#/process/${process}${slot === undefined ? "" : `/${slot}`}`;
}

export function renderProcessLink(process: Hex, moduleName = ""): HTMLElement {
  return createElement(
    "a",
    { href: getProcessUrl(process) },
    moduleName,
    " ",
    renderShortId(process),
  );
}

export function renderSlotLink(process: Hex, slot: bigint, text = formatCount(slot)): HTMLElement {
  return createElement("a", { href: getProcessUrl(process, slot) }, text);
}

export function renderMessageLink(
  { messageId, process }: { messageId: Hex; process: Hex },
  name?: string,
): HTMLElement {
  return createElement(
    "a",
    { href: `#/message/${messageId}/${process}` },
    name ?? renderShortId(messageId),
  );
}

/** Returns a readable name for a spawn, a timer or a message of the example market. */
export function describeMessage(message: Message, moduleName: string): string | undefined {
  if (message.kind === "timer") return "Timer";
  return message.body.spawn ? "Spawn" : getMessageName(moduleName, message.body.payload);
}

export function renderSender(message: Message): Content {
  if (message.kind === "timer") return `timer set at slot ${formatCount(message.sourceSlot)}`;
  if (message.kind === "delivery") return renderProcessLink(message.source);
  return createElement("span", {}, "key ", renderShortId(message.sender));
}

/** Makes the characters visible that hide or reorder text. */
export function escapeText(text: string): string {
  return text.replace(
    /[^\P{Cc}\t\n]|\p{Bidi_Control}/gu,
    (character) => `\\u{${character.charCodeAt(0).toString(16)}}`,
  );
}

/** Renders text with its invisible characters escaped, and binary data in hexadecimal. */
export function renderBytes(bytes: Uint8Array, previewLength = PREVIEW_CHARACTERS): Content {
  if (bytes.length === 0) return createElement("span", { class: "note" }, "empty");
  const decoded = decodeText(bytes);
  const text =
    decoded === undefined || /[^\P{Cc}\t\n\r]/u.test(decoded)
      ? `0x${encodeHex(bytes)}`
      : escapeText(decoded);
  if (text.length <= previewLength) return renderCode(text);
  const summary = createElement("summary", {}, renderCode(`${text.slice(0, previewLength)}…`));
  return createElement("details", {}, summary, createElement("pre", {}, text));
}

export function renderPayload(message: Message): Content {
  return message.kind === "timer" ? "" : renderBytes(message.body.payload);
}

export function renderStatus({ status }: Outcome): HTMLElement {
  return renderBadge(status === "success" ? "success" : "failure", status.replaceAll("_", " "));
}

export function describeOutcome(outcome: Outcome): Fields {
  return {
    Outcome: createElement(
      "span",
      {},
      renderStatus(outcome),
      ` ${formatCount(outcome.fuelUsed)} fuel`,
    ),
    Output: renderBytes(outcome.output, 25 * PREVIEW_CHARACTERS),
  };
}
