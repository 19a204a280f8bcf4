/** The header, and routing by URL fragment. */

import { isHex } from "@veract/sdk";
import { type Content, createElement, loadContent, renderForm, renderHeading } from "./dom.js";
import { getProcessUrl } from "./format.js";
import { getClient, isSavedCopy } from "./network.js";
import { renderFilePage } from "./pages/file.js";
import { renderFraudPage } from "./pages/fraud.js";
import { renderMessagePage } from "./pages/message.js";
import { renderNetworkPage } from "./pages/network.js";
import { renderProcessPage } from "./pages/process.js";

const NAVIGATION = { "#/": "Network", "#/fraud-proofs": "Fraud proofs", "#/file": "Verify a file" };

async function renderPage(fragment: string): Promise<Content[]> {
  const [, page = "", id = "", detail] = fragment.split("/");
  if (page === "file" || isSavedCopy()) return renderFilePage();
  const client = await getClient();
  switch (page) {
    case "":
      return renderNetworkPage(client);
    case "process":
      return renderProcessPage(client, id, detail ? BigInt(detail) : undefined);
    case "message":
      return renderMessagePage(client, id, detail);
    case "fraud-proofs":
      return renderFraudPage(client);
    default:
      return [renderHeading("Page not found")];
  }
}

function renderSearch(): HTMLElement {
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
    location.hash = isHex(id, 24) ? getProcessUrl(id) : `#/message/${id}`;
    input.value = "";
  };
  return renderForm(openId, input, createElement("button", {}, "Open"));
}

export function startApplication(): void {
  // A copy that the browser saved holds the elements of the moment at which it was saved.
  for (const element of document.querySelectorAll("header, main")) element.remove();
  const links = Object.entries(NAVIGATION).map(([href, text]) =>
    createElement("a", { href }, text),
  );
  const header = createElement("header", {}, createElement("strong", {}, "Veract"));
  if (!isSavedCopy()) header.append(createElement("nav", {}, ...links), renderSearch());
  const main = createElement("main", { tabindex: "-1" });
  document.body.append(header, main);

  const showPage = () => {
    const fragment = location.hash || "#/";
    for (const link of links) link.ariaCurrent = link.hash === fragment ? "page" : null;
    loadContent(main, () => renderPage(fragment));
  };
  addEventListener("hashchange", () => {
    showPage();
    main.focus({ preventScroll: true });
  });
  showPage();
}
