/** Notices within seconds that the node which served this page has stopped answering. */

import { type Content, createElement, renderList, renderNotice } from "./dom.js";
import { formatTime } from "./format.js";
import { expireVolatileContent, updateChildren } from "./live.js";
import { getClient, getGatewayUrl } from "./network.js";

const PROBE_INTERVAL_MS = 500;
const PROBE_TIMEOUT_MS = 2000;
/** A longer interval between two answers means that the tab was hidden or the machine suspended. */
const MAX_ANSWER_AGE_MS = 5000;
const MAX_LISTED_GATEWAYS = 12;

async function probeNode(): Promise<boolean> {
  // Without credentials it has a connection of its own, and never queues behind slow requests.
  const options = { credentials: "omit", cache: "no-store" } as const;
  const signal = AbortSignal.timeout(PROBE_TIMEOUT_MS);
  // A reverse proxy answers for a dead node with a server error.
  return fetch(`${getGatewayUrl()}health`, { ...options, signal }).then(
    ({ status }) => status < 500,
    () => false,
  );
}

async function renderDisconnection(answerTime: number): Promise<Content> {
  const { nodes } = (await getClient()).registry;
  const others = nodes.filter(
    ({ status, httpUrl }) =>
      status === "active" &&
      /^https?:\/\//.test(httpUrl) &&
      URL.canParse(httpUrl) &&
      new URL(httpUrl).href !== getGatewayUrl(),
  );
  const stride = Math.ceil(others.length / MAX_LISTED_GATEWAYS);
  const links = others
    .filter((_, index) => index % stride === 0)
    .map(({ name, httpUrl }) => [
      createElement("a", { href: new URL(location.hash, httpUrl).href }, name),
      ` ${httpUrl}`,
    ]);
  return renderNotice(
    "failure",
    "This node does not answer",
    `It last answered at ${formatTime(answerTime * 1000)}. The network's health is unknown here, and the rest of this page may be out of date. Other nodes serve the same page:`,
    renderList(links),
  );
}

/**
 * Returns the element that reports a disconnection. Volatile content is hidden for exactly as long,
 * also if it loads before the next probe ends.
 */
export function watchServingNode(): HTMLElement {
  const element = createElement("div", { class: "connection", role: "alert" });
  let answerTime = Date.now();
  const updateNotice = async () => {
    if (Date.now() - answerTime > MAX_ANSWER_AGE_MS) expireVolatileContent();
    if (!document.hidden) {
      const isConnected = await probeNode();
      if (isConnected) answerTime = Date.now();
      updateChildren(element, isConnected ? [] : [await renderDisconnection(answerTime)]);
      document.body.classList.toggle("disconnected", !isConnected);
      if (!isConnected) expireVolatileContent();
    }
    setTimeout(() => void updateNotice(), PROBE_INTERVAL_MS);
  };
  document.addEventListener("visibilitychange", expireVolatileContent);
  void updateNotice();
  return element;
}
