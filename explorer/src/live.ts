/** Content that reloads by itself, without disturbing the reader. */

import { describeError } from "@veract/sdk";
import { type Content, createElement, renderNote, renderNotice } from "./dom.js";
import { formatTime } from "./format.js";

const RELOAD_INTERVAL_MS = 1000;

export interface LiveOptions {
  /** Shown until the first load ends. */
  placeholder?: Content[];
  /** The content describes the present, so a failed reload removes it. */
  isVolatile?: boolean;
}

/**
 * Returns a container that shows the result of `load` for as long as it is in the document, or
 * until `load` calls `stopReloading`.
 *
 * A node survives a reload if its tag and attributes are equal, and keeps its old listeners. So
 * an element's attributes must identify what its listeners do. Reloads leave the children of an
 * element with the attribute `data-is-static` alone.
 */
export function renderLive(
  load: (stopReloading: () => void) => Promise<Content[]>,
  { placeholder = [renderNote("Loading…")], isVolatile = false }: LiveOptions = {},
): HTMLElement {
  const content = createElement("div", {}, ...placeholder);
  const failure = createElement("div", {});
  const container = createElement("div", {}, failure, content);
  let isStopped = false;
  let loadTime: number | undefined;
  const reloadContent = async () => {
    try {
      updateChildren(content, await load(() => (isStopped = true)));
      loadTime = Date.now();
      failure.replaceChildren();
    } catch (error) {
      const hasContent = loadTime !== undefined && !isVolatile;
      const title = hasContent
        ? `Not updated since ${formatTime((loadTime ?? 0) * 1000)}`
        : "Request failed";
      const tone = hasContent ? "warning" : "failure";
      updateChildren(failure, [renderNotice(tone, title, describeError(error))]);
      if (!hasContent) content.replaceChildren();
      isStopped = false;
    }
  };
  const runReloads = async () => {
    await reloadContent();
    while (!isStopped) {
      await new Promise((resolve) => setTimeout(resolve, RELOAD_INTERVAL_MS));
      if (!container.isConnected) return;
      if (!document.hidden) await reloadContent();
    }
  };
  void runReloads();
  return container;
}

/** Replaces the children of `parent`, and keeps focus, selections and open details where it can. */
export function updateChildren(parent: HTMLElement, children: Content[]): void {
  const focused = document.activeElement;
  const focusKey = focused && parent.contains(focused) ? getFocusKey(focused) : null;
  patchChildren(parent, createElement("div", {}, ...children));
  if (!focusKey || focused?.isConnected) return;
  [...parent.querySelectorAll<HTMLElement>("a, button")]
    .find((element) => getFocusKey(element) === focusKey)
    ?.focus({ preventScroll: true });
}

function getFocusKey(element: Element): string | null {
  return element.getAttribute("href") ?? element.getAttribute("aria-label");
}

function patchChildren(parent: Node, source: Node): void {
  const newChildren = [...source.childNodes];
  const keys = new Set(newChildren.map(getRowKey));
  // Rows with keys move down when rows are added above them, instead of being rewritten.
  for (const child of [...parent.childNodes]) {
    if (getRowKey(child) !== null && !keys.has(getRowKey(child))) child.remove();
  }
  for (const [index, newChild] of newChildren.entries()) {
    const child = parent.childNodes[index];
    if (!child || getRowKey(child) !== getRowKey(newChild))
      parent.insertBefore(newChild, child ?? null);
    else if (!isSameNode(child, newChild)) child.replaceWith(newChild);
    else if (!(child instanceof Element && child.hasAttribute("data-is-static")))
      patchChildren(child, newChild);
  }
  while (parent.childNodes.length > newChildren.length) parent.lastChild?.remove();
}

function getRowKey(node: Node): string | null {
  return node instanceof Element ? node.getAttribute("data-key") : null;
}

/** Compares two nodes without their children. */
function isSameNode(node: Node, newNode: Node): boolean {
  if (node instanceof HTMLDetailsElement && newNode instanceof HTMLDetailsElement)
    newNode.open = node.open;
  return node.cloneNode(false).isEqualNode(newNode.cloneNode(false));
}
