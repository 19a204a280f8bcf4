/** A query of a process's state, entered as text or in hexadecimal. */

import { type Client, decodeHex, type Hex, type Payload } from "@veract/sdk";
import { createElement, renderFields, renderForm, renderLabel } from "../dom.js";
import { ReadableError } from "../errors.js";
import { describeOutcome, formatCount } from "../format.js";
import { LiveContent } from "../live.js";

function parseHexadecimal(text: string): Uint8Array {
  const digits = text.replace(/\s/g, "").replace(/^0x/i, "").toLowerCase();
  if (!/^([0-9a-f]{2})*$/.test(digits))
    throw new ReadableError("Enter two hexadecimal digits for each byte, such as 00 ff.");
  return decodeHex(digits);
}

export class ProcessQuery {
  readonly element: HTMLElement;
  readonly answer: LiveContent;
  /** Counts the submissions; undefined while the form differs from the last one. */
  #submission: number | undefined;

  constructor(client: Client, process: Hex, getSlot: () => bigint, runsAtOnce: boolean) {
    const input = createElement("input", { type: "text", value: "status", autocomplete: "off" });
    const encoding = createElement(
      "select",
      {},
      createElement("option", { value: "text" }, "text"),
      createElement("option", { value: "hexadecimal" }, "hexadecimal bytes"),
    );
    let submissionCount = 0;
    this.#submission = runsAtOnce ? 0 : undefined;
    const renderAnswer = async () => {
      if (this.#submission === undefined) return [];
      const payload: Payload =
        encoding.value === "text" ? input.value : parseHexadecimal(input.value);
      const { outcome, slot } = await client.runQuery(process, payload, { slot: getSlot() });
      return [renderFields({ "At slot": formatCount(slot), ...describeOutcome(outcome) })];
    };
    this.answer = new LiveContent(renderAnswer, {
      placeholder: [],
      isVolatile: true,
      getKey: () => `${this.#submission ?? ""}/${getSlot()}`,
    });
    this.answer.element.ariaLive = "polite";
    const submitQuery = () => {
      this.#submission = ++submissionCount;
      this.answer.reload();
    };
    const form = renderForm(
      submitQuery,
      renderLabel("Query", input),
      renderLabel("Encoding", encoding),
      createElement("button", {}, "Run"),
    );
    form.addEventListener("input", () => {
      this.#submission = undefined;
      this.answer.reload();
    });
    this.element = createElement("div", {}, form, this.answer.element);
  }
}
