/** A message and its cascade as a timeline. */

import type { CascadeMessage, Client, Hex } from "@veract/sdk";
import {
  type Content,
  createElement,
  loadContent,
  renderBadge,
  renderCode,
  renderFields,
  renderHeading,
  renderNote,
  renderSection,
  renderTable,
} from "../dom.js";
import { describeEffects, renderSlotStatus } from "../effects.js";
import {
  describeMessage,
  formatCount,
  formatTime,
  renderBytes,
  renderMessageLink,
  renderPayload,
  renderProcessLink,
  renderSender,
  renderSlotLink,
} from "../format.js";
import { getModuleName } from "../network.js";
import { renderVerifySection } from "../verification-panel.js";

/** Each row costs one request for its certified timestamp. */
const MAX_TIMELINE_ROWS = 100;

/** Renders a bar between two fractions of the cascade's duration. */
function renderBar(start: number, end: number): HTMLElement {
  const bar = createElement("div", { class: "timeline-bar" });
  // Schedulers' clocks differ, so a message can have an earlier timestamp than its parent.
  bar.style.marginLeft = `${Math.max(0, Math.min(start, end)) * 100}%`;
  bar.style.width = `${Math.max(0, end - Math.max(0, start)) * 100}%`;
  return createElement("div", { class: "timeline-track", "aria-hidden": "true" }, bar);
}

async function renderTimeline(
  client: Client,
  messages: CascadeMessage[],
  startTime: bigint,
): Promise<Content[]> {
  const loadStep = async (message: CascadeMessage) => {
    const { messageId, process, result } = message;
    const entry = result && (await client.findMessage(messageId, { process }));
    const offsetMs = entry ? Number(entry.timestamp - startTime) / 1000 : 0;
    return { ...message, entry, offsetMs, moduleName: await getModuleName(client, process) };
  };
  const steps = await Promise.all(messages.slice(0, MAX_TIMELINE_ROWS).map(loadStep));
  const offsets = new Map<Hex | null, number>(steps.map((step) => [step.messageId, step.offsetMs]));
  const durationMs = Math.max(1, ...offsets.values());
  steps.sort((first, second) => first.depth - second.depth || first.offsetMs - second.offsetMs);
  const rows = steps.map(({ entry, result, offsetMs, moduleName, ...step }) => ({
    Hop: String(step.depth),
    Message: renderMessageLink(
      step,
      entry ? describeMessage(entry.message, moduleName) : undefined,
    ),
    To: renderProcessLink(step.process, moduleName),
    Slot: entry ? renderSlotLink(step.process, entry.slot) : "",
    Result: result ? renderSlotStatus(result) : renderBadge("warning", "pending"),
    Scheduled: entry ? `${offsetMs.toFixed(1)} ms` : "",
    "Since its parent": entry
      ? renderBar((offsets.get(step.parent) ?? 0) / durationMs, offsetMs / durationMs)
      : "",
  }));
  const omittedCount = messages.length - steps.length;
  return [
    renderTable(rows),
    omittedCount > 0 ? renderNote(`${formatCount(omittedCount)} more messages are not shown.`) : "",
  ];
}

export async function renderMessagePage(
  client: Client,
  messageId: Hex,
  process?: Hex,
): Promise<Content[]> {
  const { entry, messages, isSettled } = await client.readCascade(messageId, { process });
  const name = describeMessage(entry.message, await getModuleName(client, entry.process));
  const result = messages[0]?.result;
  const output = result?.outcome.output;
  return [
    renderHeading(
      name ? `Message: ${name}` : "Message",
      isSettled ? renderBadge("success", "settled") : renderBadge("warning", "in progress"),
    ),
    renderFields({
      "Message id": renderCode(messageId),
      From: renderSender(entry.message),
      Scheduled: formatTime(entry.timestamp),
      Payload: renderPayload(entry.message),
      ...(output && output.length > 0 && { Output: renderBytes(output) }),
      ...(result && describeEffects(result)),
    }),
    renderSection(
      "Cascade",
      loadContent(createElement("div", {}), () =>
        renderTimeline(client, messages, entry.timestamp),
      ),
    ),
    renderVerifySection({ kind: "cascade", messageId, process: entry.process }),
  ];
}
