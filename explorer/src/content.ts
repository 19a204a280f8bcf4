/** Renders who sent a message, and what it holds. */

import type { Message } from "@veract/sdk";
import { type Code, UNKNOWN_CODE } from "./code.js";
import { type Content, createElement, type Fields, renderCode } from "./dom.js";
import {
  formatCount,
  renderBytes,
  renderProcessLink,
  renderShortId,
  renderValue,
} from "./format.js";
import { decodeMarketMessage, formatMarketMessage } from "./market.js";

const ACTION_NAMES = {
  upgrade: "Upgrade",
  setController: "Change of controller",
  retire: "Retirement",
  reply: "Reply",
};

/** Returns a readable name for anything but an ordinary message to a module that is no example. */
export function describeMessage(message: Message, code: Code): string | undefined {
  if (message.kind === "timer") return "Timer";
  const { spawn, action } = message.body;
  if (spawn) return "Spawn";
  if (action) return ACTION_NAMES[action.kind];
  const decoded = decodeMarketMessage(message, code.name);
  return decoded && formatMarketMessage(decoded);
}

/** Returns what a spawn, control action or reply holds beside its payload. */
function listOperands(message: Message, renderId: (id: string) => Content): Content[] {
  if (message.kind === "timer") return [];
  const { spawn, action } = message.body;
  if (spawn) {
    const controller = spawn.controller ? [", controller ", renderId(spawn.controller)] : [];
    return ["module ", renderId(spawn.module), ...controller];
  }
  if (action?.kind === "upgrade") return ["new module ", renderId(action.module)];
  if (action?.kind === "retire") return ["discards the state for good"];
  if (action?.kind === "reply") return [`status ${action.status.replaceAll("_", " ")}`];
  if (!action) return [];
  return action.controller
    ? ["new controller ", renderId(action.controller)]
    : ["no controller any more"];
}

/** Renders all that `message` holds, as its module describes it. */
export function renderPayload(
  message: Message,
  code: Code,
  renderId: (id: string) => Content = renderShortId,
): Content {
  if (message.kind === "timer") return "";
  const { spawn, action, payload } = message.body;
  const value = renderValue(action ? UNKNOWN_CODE : code, spawn ? "init" : "message", payload);
  const operands = listOperands(message, renderId);
  if (operands.length === 0) return value;
  return createElement("div", {}, ...operands, ...(payload.length > 0 ? [", with ", value] : []));
}

/** Returns the payload, and its bytes too if a description may have decoded them. */
export function describePayload(message: Message, code: Code): Fields {
  if (message.kind === "timer") return {};
  const { action, payload } = message.body;
  return {
    Payload: renderPayload(message, code, renderCode),
    ...(code.description && !action && payload.length > 0 && { Bytes: renderBytes(payload) }),
  };
}

/** Renders the name of an example's message, and else its payload. */
export function renderContent(message: Message, code: Code): Content {
  const name = describeMessage(message, code);
  if (name === undefined) return renderPayload(message, code);
  if (listOperands(message, renderShortId).length === 0) return name;
  return createElement("div", {}, name, renderPayload(message, code));
}

export function renderSender(message: Message): Content {
  if (message.kind === "timer") return `timer, claiming slot ${formatCount(message.sourceSlot)}`;
  const { deferral } = message.body;
  if (deferral) return createElement("span", {}, renderShortId(deferral.sender), ", deferred");
  if (message.kind === "delivery") return renderProcessLink(message.source);
  return createElement("span", {}, "key ", renderShortId(message.sender));
}

/** Like {@link renderSender}, with the whole id. */
export function renderFullSender(message: Message): Content {
  if (message.kind === "timer") return renderSender(message);
  if (message.kind === "delivery" && message.body.deferral) {
    const suffix = `, and it was deferred in slot ${formatCount(message.sourceSlot)}`;
    return createElement("span", {}, renderCode(message.body.deferral.sender), suffix);
  }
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
