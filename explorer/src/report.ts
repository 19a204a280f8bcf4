/** Saves and prints a verdict. */

import { createElement, renderButton, saveFile } from "./dom.js";

const SAVED_POLICY = "default-src 'none'; style-src 'unsafe-inline'";

/** Returns a page without scripts or links. The serializer escapes all text. */
function serializeReport(report: HTMLElement): string {
  const page = document.implementation.createHTMLDocument("Veract verification report");
  page.documentElement.lang = "en";
  page.head.prepend(
    createElement("meta", { charset: "utf-8" }),
    createElement("meta", { "http-equiv": "Content-Security-Policy", content: SAVED_POLICY }),
    createElement("meta", { name: "viewport", content: "width=device-width, initial-scale=1" }),
    createElement("style", {}, document.querySelector("style")?.textContent ?? ""),
  );
  const caveat =
    "This report is no proof, because anyone can edit it. The proof is the bundle, which anyone can verify again.";
  page.body.append(
    createElement(
      "main",
      { class: "saved-report" },
      createElement("h1", {}, page.title),
      createElement("p", {}, caveat),
      report.cloneNode(true),
    ),
  );
  for (const controls of page.querySelectorAll(".controls")) controls.remove();
  for (const details of page.querySelectorAll("details")) details.remove();
  for (const link of page.querySelectorAll("a")) link.removeAttribute("href");
  return `<!doctype html>${page.documentElement.outerHTML}`;
}

function printReport(report: HTMLElement): void {
  report.classList.add("printed");
  addEventListener("afterprint", () => report.classList.remove("printed"), { once: true });
  print();
}

export function renderReportControls(report: HTMLElement): HTMLElement {
  return createElement(
    "div",
    { class: "controls" },
    renderButton("Save report", () => saveFile("veract-report.html", serializeReport(report))),
    renderButton("Print", () => printReport(report)),
  );
}
