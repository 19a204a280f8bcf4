/** The timers and events of a slot. */

import { type ExecutionResult, findPrincipalTimer } from "@veract/sdk";
import { type Code, UNKNOWN_CODE } from "./code.js";
import { type Content, createElement, type Fields, renderCode } from "./dom.js";
import {
  escapeText,
  formatCount,
  renderBytes,
  renderOutput,
  renderStatus,
  renderValue,
} from "./format.js";

/** Renders the status of a slot's message, and that of its timers if any fired. */
function renderSlotStatus({ outcome, timers }: ExecutionResult): HTMLElement {
  const timer = findPrincipalTimer(timers);
  const label = timers.length > 1 ? ` ${formatCount(timers.length)} timers: ` : " timer: ";
  const timerStatus = timer ? [label, renderStatus(timer.outcome)] : [];
  return createElement("span", {}, renderStatus(outcome), ...timerStatus);
}

/** Renders the statuses of a slot, and the start of its output. */
export function renderSlotResult(result: ExecutionResult, code = UNKNOWN_CODE): HTMLElement {
  const { output } = result.outcome;
  return createElement(
    "div",
    {},
    renderSlotStatus(result),
    " ",
    output.length > 0 ? renderOutput(result.outcome, code) : "",
  );
}

function renderLines(lines: Content[][]): HTMLElement {
  return createElement("div", {}, ...lines.map((line) => createElement("div", {}, ...line)));
}

/** Returns no field for a slot without timers and events. */
export function describeEffects({ timers, events }: ExecutionResult, code: Code): Fields {
  return {
    ...(timers.length > 0 && {
      Timers: renderLines(
        timers.map(({ outcome }) => [renderStatus(outcome), " ", renderBytes(outcome.output)]),
      ),
    }),
    ...(events.length > 0 && {
      Events: renderLines(
        events.map(({ tag, data }) => [
          renderCode(escapeText(tag)),
          " ",
          renderValue(code, { event: tag }, data),
        ]),
      ),
    }),
  };
}
