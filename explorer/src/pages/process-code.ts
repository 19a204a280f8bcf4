/** Which module a process runs now, and who can change that. */

import type { Client, Hex } from "@veract/sdk";
import {
  type Content,
  createElement,
  type Fields,
  renderCode,
  renderFields,
  renderNotice,
} from "../dom.js";
import { renderProcessLink } from "../format.js";
import { getModuleName, type ProcessInfo } from "../network.js";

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

/** The spawn of a process without a controller says everything, so that needs no compute unit. */
export async function renderProcessCode(
  client: Client,
  process: Hex,
  info: ProcessInfo | undefined,
): Promise<Content[]> {
  if (info?.isImmutable)
    return [renderFields({ Module: renderModule(info.module), ...describeControl(null) })];
  const { module, controller, isRetired } = await client.readCode(process);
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
