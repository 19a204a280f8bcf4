/** Renders protocol values. */

import {
  decodeText,
  encodeHex,
  hasFailed,
  type Hex,
  type Outcome,
  type PayloadRole,
} from "@veract/sdk";
import { type Code, decodeValue, UNKNOWN_CODE } from "./code.js";
import {
  type Content,
  createElement,
  type Fields,
  renderBadge,
  renderCode,
  renderCollapsed,
} from "./dom.js";

const PREVIEW_CHARACTERS = 40;
const VALUE_PREVIEW_CHARACTERS = 100;
const SHORT_ID_DIGITS = 10;
const SHORT_ESCAPES: Partial<Record<string, string>> = { "\t": "\\t", "\n": "\\n", "\r": "\\r" };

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

/** On paper and in a saved report, the style sheet shows the whole id. */
export function renderShortId(id: Hex): HTMLElement {
  const remainder = createElement("span", {}, id.slice(SHORT_ID_DIGITS));
  return createElement("code", { class: "id", title: id }, id.slice(0, SHORT_ID_DIGITS), remainder);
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

/** Escapes the characters that are invisible, look like a space, or reorder text. */
function escapeInvisibleCharacters(text: string): string {
  return text.replace(
    /(?! )[\p{Cc}\p{Cf}\p{Z}\p{Default_Ignorable_Code_Point}\u2800]/gu,
    (character) => SHORT_ESCAPES[character] ?? `\\u{${character.codePointAt(0)?.toString(16)}}`,
  );
}

/** Returns a text of visible characters, which differs for each `text`. */
export function escapeText(text: string): string {
  return escapeInvisibleCharacters(text.replaceAll("\\", "\\\\"));
}

/** Renders `text` after `label`, or else in quotes. On a screen, a long one starts collapsed. */
function renderText(text: string, label: string | undefined, previewLength: number): HTMLElement {
  const renderPart = (text: string) =>
    label
      ? createElement(
          "span",
          {},
          createElement("span", { class: "tag" }, label),
          " ",
          renderCode(text),
        )
      : createElement("span", {}, "“", renderCode(text), "”");
  if (text.length <= previewLength) return renderPart(text);
  const whole = renderPart(text);
  whole.className = "long-text";
  // The cut may split a surrogate pair.
  const preview = text.slice(0, previewLength).replace(/[\ud800-\udbff]$/, "");
  return renderCollapsed(renderPart(`${preview}…`), whole);
}

/** Renders text in quotes, with its invisible characters escaped, and other data as labelled bytes. */
export function renderBytes(bytes: Uint8Array, previewLength = PREVIEW_CHARACTERS): Content {
  if (bytes.length === 0) return createElement("span", { class: "note" }, "empty");
  const decoded = decodeText(bytes);
  return decoded !== undefined && !/[^\P{Cc}\t\n\r]/u.test(decoded)
    ? renderText(escapeText(decoded), undefined, previewLength)
    : renderText(encodeHex(bytes).replace(/..(?!$)/g, "$& "), "hex", previewLength);
}

/** Renders the value that the module's description gives `bytes`, or else the bytes. */
export function renderValue(
  code: Code,
  role: PayloadRole,
  bytes: Uint8Array,
  previewLength?: number,
): Content {
  const value = decodeValue(code, role, bytes);
  if (value === undefined) return renderBytes(bytes, previewLength);
  const text = escapeInvisibleCharacters(JSON.stringify(value));
  return renderText(text, "decoded", previewLength ?? VALUE_PREVIEW_CHARACTERS);
}

/** The output of a failure is its text, and is never decoded. */
export function renderOutput(
  { status, output }: Outcome,
  code: Code,
  previewLength?: number,
): Content {
  const hasValue = status === "success" && output.length > 0;
  return renderValue(hasValue ? code : UNKNOWN_CODE, "output", output, previewLength);
}

export function renderStatus({ status }: Pick<Outcome, "status">): HTMLElement {
  const tone = hasFailed({ status }) ? "failure" : status === "success" ? "success" : "neutral";
  return renderBadge(tone, status.replaceAll("_", " "));
}

export function describeOutcome(outcome: Outcome, code = UNKNOWN_CODE): Fields {
  return {
    Outcome: createElement(
      "span",
      {},
      renderStatus(outcome),
      ` ${formatCount(outcome.fuelUsed)} fuel`,
    ),
    Output: renderOutput(outcome, code, 25 * PREVIEW_CHARACTERS),
  };
}
