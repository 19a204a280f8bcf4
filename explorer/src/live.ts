/** Content that reloads by itself, without disturbing the reader. */

import { type Content, createElement, renderNote, renderNotice } from "./dom.js";
import { renderError } from "./errors.js";
import { formatTime } from "./format.js";

const RELOAD_INTERVAL_MS = 1000;

export interface LiveOptions {
  /** Shown until the first load ends. */
  placeholder?: Content[];
  /** Whether the placeholder also stays if that load fails. */
  keepsPlaceholder?: boolean;
  /** The content is true only for the present or the current input, so a failed load removes it. */
  isVolatile?: boolean;
  /** The time between loads. Default: 1,000. */
  intervalMs?: number;
  /** Content that was loaded under the current key is not loaded again. Undefined matches nothing. */
  getKey?: () => string | undefined;
}

/**
 * Shows the result of `load`, and reloads it for as long as `element` is in the document.
 *
 * A node survives a reload if its tag and attributes are equal, and keeps its old listeners. So an
 * element's attributes and position must identify what its listeners do. Reloads leave the children
 * of an element with the attribute `data-is-static` alone.
 */
export class LiveContent {
  readonly element: HTMLElement;
  readonly #content: HTMLElement;
  readonly #failure = createElement("div", { class: "request-failure" });
  #loadedKey: string | undefined;
  #loadTime: number | undefined;
  /** Identifies the latest load. An earlier one that ends later is discarded. */
  #generation = 0;
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly load: () => Promise<Content[]>,
    private readonly options: LiveOptions = {},
  ) {
    this.#content = createElement("div", {}, ...(options.placeholder ?? [renderNote("Loading…")]));
    if (options.isVolatile) markVolatile(this.#content, () => (this.#loadedKey = undefined));
    this.element = createElement("div", {}, this.#failure, this.#content);
    // The caller finishes its construction first, so that `load` can refer to this object.
    queueMicrotask(() => this.reload());
  }

  /** Loads at once, unless the content is current, and discards any load that is running. */
  reload(): void {
    clearTimeout(this.#timer);
    const generation = ++this.#generation;
    void this.#updateContent(generation).finally(() => {
      if (generation === this.#generation) this.#scheduleReload();
    });
  }

  #scheduleReload(): void {
    this.#timer = setTimeout(() => {
      if (!this.element.isConnected) return;
      if (document.hidden) this.#scheduleReload();
      else this.reload();
    }, this.options.intervalMs ?? RELOAD_INTERVAL_MS);
  }

  async #updateContent(generation: number): Promise<void> {
    const { getKey, isVolatile, keepsPlaceholder } = this.options;
    const key = getKey?.();
    if (key !== undefined && key === this.#loadedKey) return;
    try {
      const children = await this.load();
      if (generation !== this.#generation) return;
      updateChildren(this.#content, children);
      this.#failure.replaceChildren();
      [this.#loadedKey, this.#loadTime] = [key, Date.now()];
    } catch (error) {
      if (generation !== this.#generation) return;
      this.#loadedKey = undefined;
      const loadTime = isVolatile ? undefined : this.#loadTime;
      const notice = loadTime
        ? renderNotice(
            "warning",
            `Not updated since ${formatTime(loadTime * 1000)}`,
            ...renderError(error),
          )
        : renderNotice("failure", "Request failed", ...renderError(error));
      updateChildren(this.#failure, [notice]);
      if (!loadTime && !keepsPlaceholder) this.#content.replaceChildren();
    }
  }
}

/** Makes {@link expireVolatileContent} empty `element`, and then call `onExpiry`. */
export function markVolatile(element: HTMLElement, onExpiry?: () => void): void {
  element.classList.add("volatile");
  element.addEventListener("expiry", () => {
    element.replaceChildren();
    onExpiry?.();
  });
}

/** Removes all content that is true only for the present. */
export function expireVolatileContent(): void {
  for (const element of document.querySelectorAll(".volatile"))
    element.dispatchEvent(new Event("expiry"));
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
  return element.getAttribute("aria-label") ?? element.getAttribute("href");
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
