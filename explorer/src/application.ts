/** The header, and routing by URL fragment. */

import { type Client, isHex } from "@veract/sdk";
import { type Content, createElement, renderForm, renderHeading, renderNotice } from "./dom.js";
import { getProcessUrl } from "./format.js";
import { renderOutage } from "./health.js";
import { renderHistoryChange, waitForHistoryChange } from "./history.js";
import { LiveContent } from "./live.js";
import { getClient, isSavedCopy, listKnownConvictions } from "./network.js";
import { renderFilePage } from "./pages/file.js";
import { renderFraudPage } from "./pages/fraud.js";
import { renderMessagePage } from "./pages/message.js";
import { renderNetworkPage } from "./pages/network.js";
import { ProcessPage } from "./pages/process.js";
import { watchServingNode } from "./serving-node.js";

const NAVIGATION = { "#/": "Network", "#/fraud-proofs": "Fraud proofs", "#/file": "Verify a file" };

type Route =
  | { page: "network" | "fraud-proofs" | "file" }
  | { page: "process"; process: string; slot: bigint | undefined }
  | { page: "message"; messageId: string; process: string | undefined }
  | { page: "invalid"; cause: string };

function parseRoute(fragment: string): Route {
  const [, page = "", id = "", detail = ""] = fragment.toLowerCase().split("/");
  const refuse = (cause: string): Route => ({ page: "invalid", cause });
  if (page === "file" || isSavedCopy()) return { page: "file" };
  if (page === "") return { page: "network" };
  if (page === "fraud-proofs") return { page };
  if (page === "process") {
    if (!isHex(id, 24)) return refuse("A process id has 48 hexadecimal digits.");
    if (!detail) return { page, process: id, slot: undefined };
    // The page shows the nearest slot that exists.
    return /^\d+$/.test(detail)
      ? { page, process: id, slot: BigInt(detail) }
      : refuse("A slot is a whole number from 1.");
  }
  if (page !== "message") return refuse("The explorer has no page at this address.");
  if (!isHex(id, 32)) return refuse("A message id has 64 hexadecimal digits.");
  return { page, messageId: id, process: isHex(detail, 24) ? detail : undefined };
}

class Router {
  readonly main = createElement("main", { tabindex: "-1" });
  #processPage: ProcessPage | undefined;
  /** It keeps its files, network and verdicts while other pages are open. */
  #filePage: HTMLElement | undefined;

  #hasHistoryChanged = false;
  /** The number of convictions under which the shown page has cached attested values, if it has any. */
  #pageCache: { convictionCount?: number } = {};

  /** Returns whether the shown page precedes one of `count` convictions. */
  recordConvictionCount(count: number): boolean {
    const isOutdated = count > (this.#pageCache.convictionCount ?? count);
    if (isOutdated) this.#processPage = undefined;
    return isOutdated;
  }

  /** Replaces every page that shows the network, until a reload has emptied the caches. */
  recordHistoryChange(): void {
    [this.#hasHistoryChanged, this.#processPage] = [true, undefined];
  }

  /** Returns whether the page was replaced. Another slot of the same process only updates it. */
  showRoute(route: Route): boolean {
    if (route.page === "process" && route.process === this.#processPage?.process) {
      this.#processPage.showSlot(route.slot);
      return false;
    }
    this.#processPage =
      route.page === "process" ? new ProcessPage(route.process, route.slot) : undefined;
    this.#pageCache = {};
    this.main.replaceChildren(...this.#renderPage(route));
    return true;
  }

  #renderPage(route: Route): Content[] {
    if (route.page === "file") return [(this.#filePage ??= renderFilePage())];
    if (route.page === "invalid")
      return [renderHeading("Page not found"), renderNotice("warning", route.cause)];
    if (this.#hasHistoryChanged) return renderHistoryChange();
    const processPage = this.#processPage;
    const renderContent = (client: Client) => {
      if (processPage) return processPage.render(client);
      if (route.page === "message")
        return renderMessagePage(client, route.messageId, route.process);
      return route.page === "network" ? renderNetworkPage(client) : renderFraudPage(client);
    };
    const cache = this.#pageCache;
    const loadPage = async () => {
      const client = await getClient();
      const content = await renderContent(client);
      if (route.page === "process" || route.page === "message")
        cache.convictionCount = listKnownConvictions(client).length;
      return content;
    };
    // The page is retried until it loads, and its parts then reload themselves.
    const page = new LiveContent(loadPage, { getKey: () => "" });
    if (route.page === "network") return [page.element];
    const outage = new LiveContent(async () => renderOutage(await getClient()), {
      placeholder: [],
      isVolatile: true,
    });
    return [outage.element, page.element];
  }
}

function renderSearch(reloadPage: () => void): HTMLElement {
  const label = "Process id or message id";
  const input = createElement("input", {
    type: "search",
    placeholder: label,
    "aria-label": label,
    required: "",
    pattern: String.raw`\s*([0-9a-fA-F]{48}|[0-9a-fA-F]{64})\s*`,
    title: "48 hexadecimal digits for a process, or 64 for a message",
  });
  const openId = () => {
    const id = input.value.trim().toLowerCase();
    const fragment = isHex(id, 24) ? getProcessUrl(id) : `#/message/${id}`;
    if (location.hash === fragment) reloadPage();
    else location.hash = fragment;
    input.value = "";
  };
  return renderForm(openId, input, createElement("button", {}, "Open"));
}

export function startApplication(): void {
  // A copy that the browser saved holds the elements of the moment at which it was saved.
  for (const element of document.querySelectorAll("header, main, .connection")) element.remove();
  const router = new Router();
  const links = Object.entries(NAVIGATION).map(([href, text]) =>
    createElement("a", { href }, text),
  );
  const showPage = () => {
    const fragment = location.hash || "#/";
    for (const link of links) link.ariaCurrent = link.hash === fragment ? "page" : null;
    const route = parseRoute(fragment);
    // Files verify without the node.
    document.body.classList.toggle("offline-page", route.page === "file");
    return router.showRoute(route);
  };
  const openPage = () => {
    if (!showPage()) return;
    router.main.focus({ preventScroll: true });
    scrollTo(0, 0);
  };
  const header = createElement("header", {}, createElement("strong", {}, "Veract"));
  if (!isSavedCopy()) header.append(createElement("nav", {}, ...links), renderSearch(openPage));
  document.body.classList.remove("disconnected");
  // In a saved copy they then precede the script, so they are parsed before it removes them.
  document.body.prepend(header, isSavedCopy() ? "" : watchServingNode(), router.main);
  addEventListener("hashchange", openPage);
  showPage();
  const isWatching = () => !["file", "invalid"].includes(parseRoute(location.hash).page);
  const applyConvictions = async () => {
    if (isSavedCopy()) return;
    if (router.recordConvictionCount(listKnownConvictions(await getClient()).length)) showPage();
  };
  void waitForHistoryChange(isWatching, applyConvictions).then(() => {
    router.recordHistoryChange();
    showPage();
  });
}
