/** Which module a process runs at a slot, and who can change that. */

import type { Client, Hex, ProcessCode } from "@veract/sdk";
import {
  type Content,
  createElement,
  type Fields,
  renderCode,
  renderFields,
  renderNote,
  renderNotice,
} from "../dom.js";
import { formatCount, renderProcessLink } from "../format.js";
import { getModuleName, getProcessInfo, type ProcessInfo } from "../network.js";

const PUBLIC_KEY_DIGITS = 64;

function renderModule(module: Hex): Content {
  return createElement("span", {}, getModuleName(module), " ", renderCode(module));
}

function describeControl(controller: Hex | null): Fields {
  if (!controller) return { Code: "It can never change, because the process has no controller." };
  return {
    Code: "Its controller can replace it, or retire the process, at any time.",
    Controller:
      controller.length === PUBLIC_KEY_DIGITS
        ? createElement("span", {}, "key ", renderCode(controller))
        : renderProcessLink(controller, "process"),
  };
}

function renderCodeFields(
  { module, controller, isRetired }: ProcessCode,
  info: ProcessInfo | undefined,
): Content[] {
  if (!module) return [renderNotice("warning", "Not spawned", "No code has started at this id.")];
  if (isRetired) {
    return [
      renderNotice("warning", "Retired", "Its state is gone, and every message to it fails."),
      renderFields({ "Last module": renderModule(module) }),
    ];
  }
  return [
    renderFields({
      Module: renderModule(module),
      ...(info && info.module !== module && { "Spawned as": renderModule(info.module) }),
      ...describeControl(controller),
    }),
  ];
}

/** Even for an immutable process, only the committee knows whether its spawn has succeeded. */
export async function renderProcessCode(
  client: Client,
  process: Hex,
  slot: bigint,
  lastSlot: bigint,
): Promise<Content[]> {
  const [code, info] = await Promise.all([
    client.readCode(process, { slot }),
    getProcessInfo(client, process),
  ]);
  const note = `The code and its control as of slot ${formatCount(slot)}, which later slots may have changed:`;
  return [slot < lastSlot ? renderNote(note) : "", ...renderCodeFields(code, info)];
}
