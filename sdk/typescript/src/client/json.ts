/** Parses the JSON of an untrusted gateway. A value that exceeds the heap would abort the program. */

import { ensureAtMost, VerificationError } from "../errors.js";

/** Counts the commas and opening brackets outside strings. Each costs up to about 100 bytes. */
const MAX_TOKEN_COUNT = 4 << 20;
const [QUOTE, BACKSLASH, COMMA, OPEN_BRACE, OPEN_BRACKET, CLOSE_BRACE, CLOSE_BRACKET] = Array.from(
  '"\\,{[}]',
  (character) => character.charCodeAt(0),
);

/** Returns the index of the quote that ends the string which starts at `start`, or else the length. */
function findStringEnd(text: string, start: number): number {
  for (let index = start + 1; index < text.length; index++) {
    const code = text.charCodeAt(index);
    if (code === QUOTE) return index;
    if (code === BACKSLASH) index++;
  }
  return text.length;
}

function limitTokens(text: string, dropsLargeFields: boolean): string {
  const parts = [];
  let [depth, tokenCount, partStart, fieldStart, tokenCountBeforeField] = [0, 0, 0, 0, 0];
  for (let index = 0; index < text.length; index++) {
    const code = text.charCodeAt(index);
    if (code === QUOTE) {
      index = findStringEnd(text, index);
    } else if (code === COMMA) {
      tokenCount++;
    } else if (code === OPEN_BRACE || code === OPEN_BRACKET) {
      if (++depth === 2) [fieldStart, tokenCountBeforeField] = [index, tokenCount];
      tokenCount++;
    } else if ((code === CLOSE_BRACE || code === CLOSE_BRACKET) && --depth === 1) {
      if (!dropsLargeFields || tokenCount - tokenCountBeforeField <= MAX_TOKEN_COUNT / 4) continue;
      parts.push(text.slice(partStart, fieldStart), "null");
      [partStart, tokenCount] = [index + 1, tokenCountBeforeField];
    }
  }
  ensureAtMost("number of JSON values in the response", tokenCount, MAX_TOKEN_COUNT);
  return parts.join("") + text.slice(partStart);
}

/** Refuses a `text` with too many values. With `dropsLargeFields`, a top-level field with many may become null. */
export function parseJson(text: string, dropsLargeFields = false): unknown {
  const limited = text.length > MAX_TOKEN_COUNT ? limitTokens(text, dropsLargeFields) : text;
  try {
    return JSON.parse(limited);
  } catch (cause) {
    throw new VerificationError("the response is not JSON", { cause });
  }
}
