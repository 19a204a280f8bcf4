/** Renders who sent a message, and what it holds. */

import type { Message } from "@veract/sdk";
import { type Content, createElement, renderCode } from "./dom.js";
import { formatCount, renderBytes, renderProcessLink, renderShortId } from "./format.js";
import { decodeMarketMessage, formatMarketMessage } from "./market.js";

const ACTION_NAMES = {
  upgrade: "Upgrade",
  setController: "Change of controller",
  retire: "Retirement",
  reply: "Reply",
};

/** Returns a readable name for anything but an ordinary message to an unknown module. */
export function describeMessage(message: Message, moduleName: string): string | undefined {
  if (message.kind === "timer") return "Timer";
  const { spawn, action } = message.body;
  if (spawn) return "Spawn";
  if (action) return ACTION_NAMES[action.kind];
  const decoded = decodeMarketMessage(message, moduleName);
  return decoded && formatMarketMessage(decoded);
}

export function renderPayload(message: Message): Content {
  return message.kind === "timer" ? "" : renderBytes(message.body.payload);
}

/** Renders the name of `message`, or else its payload. */
export function renderContent(message: Message, moduleName: string): Content {
  return describeMessage(message, moduleName) ?? renderPayload(message);
}

export function renderSender(message: Message): Content {
  if (message.kind === "timer") return `timer set at slot ${formatCount(message.sourceSlot)}`;
  if (message.kind === "delivery") return renderProcessLink(message.source);
  return createElement("span", {}, "key ", renderShortId(message.sender));
}

/** Like {@link renderSender}, with the whole id. */
export function renderFullSender(message: Message): Content {
  if (message.kind === "timer") return renderSender(message);
  return message.kind === "client"
    ? createElement("span", {}, "key ", renderCode(message.sender))
    : createElement(
        "span",
        {},
        "process ",
        renderCode(message.source),
        `, in its slot ${formatCount(message.sourceSlot)}`,
      );
}
