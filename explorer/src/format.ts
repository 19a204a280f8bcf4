/** Renders protocol values. */

import { decodeText, encodeHex, type Hex, type Outcome } from "@veract/sdk";
import { type Content, createElement, type Fields, renderBadge, renderCode } from "./dom.js";

const PREVIEW_CHARACTERS = 40;
const SHORT_ID_DIGITS = 10;

export function formatCount(count: number | bigint): string {
  return count.toLocaleString("en-US");
}

export function formatTime(microseconds: number | bigint): string {
  const date = new Date(Number(microseconds) / 1000);
  if (Number.isNaN(date.getTime())) return `${formatCount(microseconds)} µs after 1970`;
  return date.toISOString().replace("T", " ").replace("Z", " UTC");
}

export function formatDuration(microseconds: number | bigint): string {
  const seconds = Number(microseconds) / 1e6;
  if (seconds < 10) return `${(seconds * 1000).toFixed(1)} ms`;
  return seconds < 3600 ? `${seconds.toFixed(0)} s` : `${(seconds / 3600).toFixed(1)} h`;
}

/** `nodeNames` is indexed by node id. */
export function formatNodes(nodeNames: readonly string[], ids: readonly number[]): string {
  return ids.map((id) => nodeNames[id] ?? `node ${id}`).join(", ") || "none";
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

/** Makes the characters visible that hide or reorder text. */
export function escapeText(text: string): string {
  return text.replace(
    /[^\P{Cc}\t\n]|\p{Bidi_Control}/gu,
    (character) => `\\u{${character.charCodeAt(0).toString(16)}}`,
  );
}

/** Renders text in quotes, with its invisible characters escaped, and other data as labelled bytes. */
export function renderBytes(bytes: Uint8Array, previewLength = PREVIEW_CHARACTERS): Content {
  if (bytes.length === 0) return createElement("span", { class: "note" }, "empty");
  const decoded = decodeText(bytes);
  const isText = decoded !== undefined && !/[^\P{Cc}\t\n\r]/u.test(decoded);
  const text = isText ? escapeText(decoded) : encodeHex(bytes).replace(/..(?!$)/g, "$& ");
  const renderValue = (text: string) =>
    isText
      ? createElement("span", {}, "“", renderCode(text), "”")
      : createElement(
          "span",
          {},
          createElement("span", { class: "tag" }, "hex"),
          " ",
          renderCode(text),
        );
  if (text.length <= previewLength) return renderValue(text);
  const summary = createElement("summary", {}, renderValue(`${text.slice(0, previewLength)}…`));
  return createElement("details", {}, summary, createElement("pre", {}, text));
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
