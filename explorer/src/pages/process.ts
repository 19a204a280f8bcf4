/** A process's state at a slot, and its log up to that slot. */

import { type Client, getShard, type Hex } from "@veract/sdk";
import {
  type Content,
  createElement,
  loadContent,
  renderCode,
  renderDownloadButton,
  renderFields,
  renderForm,
  renderHeading,
  renderLabel,
  renderSection,
  renderTable,
} from "../dom.js";
import {
  describeMessage,
  describeOutcome,
  formatCount,
  formatNodes,
  formatTime,
  getProcessUrl,
  renderMessageLink,
  renderPayload,
  renderSender,
  renderSlotLink,
} from "../format.js";
import { getModuleName } from "../network.js";
import { renderVerifySection } from "../verification-panel.js";

const LOG_PAGE_SLOTS = 20n;

interface ProcessView {
  client: Client;
  process: Hex;
  slot: bigint;
  lastSlot: bigint;
  moduleName: string;
}

function renderSlotForm({ process, slot, lastSlot }: ProcessView): HTMLElement {
  const input = createElement("input", {
    type: "number",
    min: "1",
    max: String(lastSlot),
    value: String(slot),
    required: "",
  });
  const openSlot = () => (location.hash = getProcessUrl(process, BigInt(input.valueAsNumber)));
  return renderForm(openSlot, renderLabel("Slot", input), createElement("button", {}, "Show"));
}

function renderState(view: ProcessView): HTMLElement {
  const { client, process, slot } = view;
  const root = loadContent(createElement("div", {}), async () => {
    const { stateRoot, logHash, signers } = await client.readState(process, { slot });
    return [
      renderFields({
        "State root": renderCode(stateRoot),
        "Log hash": renderCode(logHash),
        "Attested by": formatNodes(client.registry.nodes, signers),
      }),
    ];
  });
  const input = createElement("input", { type: "text", value: "status" });
  const answer = createElement("div", { "aria-live": "polite" });
  const runQuery = () =>
    loadContent(answer, async () => {
      const { outcome } = await client.runQuery(process, input.value, { slot });
      return [renderFields(describeOutcome(outcome))];
    });
  input.addEventListener("input", () => answer.replaceChildren());
  // Every example module answers a text query with JSON.
  if (view.moduleName) runQuery();
  const queryForm = renderForm(
    runQuery,
    renderLabel("Query", input),
    createElement("button", {}, "Run"),
  );
  return renderSection(
    `State at slot ${formatCount(slot)}`,
    renderSlotForm(view),
    root,
    queryForm,
    answer,
  );
}

async function renderLog({
  client,
  process,
  slot,
  lastSlot,
  moduleName,
}: ProcessView): Promise<Content[]> {
  const firstSlot = slot > LOG_PAGE_SLOTS ? slot - LOG_PAGE_SLOTS + 1n : 1n;
  const entries = [];
  // Large payloads make the gateway return a range in several pages.
  while (firstSlot + BigInt(entries.length) <= slot) {
    const page = await client.readLog(process, {
      from: firstSlot + BigInt(entries.length),
      to: slot,
    });
    if (page.entries.length === 0) break;
    entries.push(...page.entries);
  }
  const rows = entries.reverse().map((entry) => ({
    Slot: renderSlotLink(process, entry.slot),
    Message: renderMessageLink(entry, describeMessage(entry.message, moduleName)),
    From: renderSender(entry.message),
    Time: formatTime(entry.timestamp),
    Payload: renderPayload(entry.message),
  }));
  const links = createElement("div", { class: "controls" });
  const newerSlot = slot + LOG_PAGE_SLOTS < lastSlot ? slot + LOG_PAGE_SLOTS : lastSlot;
  if (slot < lastSlot) links.append(renderSlotLink(process, newerSlot, "Newer"));
  if (firstSlot > 1n) links.append(renderSlotLink(process, firstSlot - 1n, "Older"));
  return [renderTable(rows, "The log has no entries in this range."), links];
}

export async function renderProcessPage(
  client: Client,
  process: Hex,
  requestedSlot?: bigint,
): Promise<Content[]> {
  const { lastSlot } = await client.readLog(process, { to: 1n });
  const slot = requestedSlot ?? lastSlot;
  if (slot < 1n || slot > lastSlot)
    throw new RangeError(`slot ${slot} is outside the log, which has slots 1 to ${lastSlot}`);
  const view = {
    client,
    process,
    slot,
    lastSlot,
    moduleName: await getModuleName(client, process),
  };
  const { registry } = client;
  return [
    renderHeading(view.moduleName ? `Process: ${view.moduleName}` : "Process"),
    renderFields({
      "Process id": renderCode(process),
      "Last slot": formatCount(lastSlot),
      Committee: formatNodes(registry.nodes, registry.getCommittee(getShard(process))),
    }),
    renderState(view),
    renderVerifySection(
      { kind: "process", process, slot },
      renderDownloadButton("Download bundle", `${process}-${slot}.bundle`, () =>
        client.downloadBundle(process, slot),
      ),
    ),
    renderSection(
      "Log",
      loadContent(createElement("div", {}), () => renderLog(view)),
    ),
  ];
}
