/** Builds elements. Strings always become text nodes, so no data is ever parsed as markup. */

export type Content = Node | string;
export type Tone = "success" | "warning" | "failure" | "neutral";
export type Fields = Record<string, Content>;

/** Lets a download start before its object URL is revoked. */
const DOWNLOAD_URL_LIFETIME_MS = 60_000;

export function createElement<Tag extends keyof HTMLElementTagNameMap>(
  tag: Tag,
  attributes: Record<string, string>,
  ...children: Content[]
): HTMLElementTagNameMap[Tag] {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export function renderHeading(title: string, badge: Content = ""): HTMLElement {
  return createElement("h1", {}, title, " ", badge);
}

export function renderSection(title: string, ...children: Content[]): HTMLElement {
  return createElement(
    "section",
    { "aria-label": title },
    createElement("h2", {}, title),
    ...children,
  );
}

export function renderNote(...children: Content[]): HTMLElement {
  return createElement("p", { class: "note" }, ...children);
}

export function renderCode(text: string): HTMLElement {
  return createElement("code", {}, text);
}

export function renderBadge(tone: Tone, text: string): HTMLElement {
  return createElement("span", { class: `badge ${tone}` }, text);
}

export function renderNotice(tone: Tone, title: string, ...children: Content[]): HTMLElement {
  const blocks = children.map((child) =>
    typeof child === "string" ? createElement("p", {}, child) : child,
  );
  return createElement(
    "div",
    { class: `notice ${tone}` },
    createElement("strong", {}, title),
    ...blocks,
  );
}

/** Renders `content` behind `summary`. Browsers print no closed `details`, so it is outside of that. */
export function renderCollapsed(summary: Content, content: HTMLElement): HTMLElement {
  const toggle = createElement("details", {}, createElement("summary", {}, summary));
  return createElement("div", { class: "collapsed" }, toggle, content);
}

export function renderList(items: Content[][]): HTMLElement {
  return createElement("ul", {}, ...items.map((item) => createElement("li", {}, ...item)));
}

export function renderFields(fields: Fields): HTMLElement {
  return createElement(
    "dl",
    {},
    ...Object.entries(fields).flatMap(([name, value]) => [
      createElement("dt", {}, name),
      createElement("dd", {}, value),
    ]),
  );
}

/**
 * Renders `rows` under the field names of the first, or `emptyText` if there are none. `keys`
 * identify the rows across reloads.
 */
export function renderTable(rows: Fields[], emptyText = "", keys: string[] = []): HTMLElement {
  if (!rows[0]) return renderNote(emptyText);
  // A narrow screen shows each row as a card. Its display types remove the implicit roles.
  const headers = Object.keys(rows[0]).map((name) =>
    createElement("th", { scope: "col", role: "columnheader" }, name),
  );
  const renderCell = ([name, cell]: [string, Content]) =>
    createElement("td", { role: "cell", "data-label": name }, cell);
  const renderRow = (row: Fields, index: number) =>
    createElement(
      "tr",
      { role: "row", "data-key": keys[index] ?? String(index) },
      ...Object.entries(row).map(renderCell),
    );
  return createElement(
    "table",
    { role: "table" },
    createElement("thead", {}, createElement("tr", { role: "row" }, ...headers)),
    createElement("tbody", {}, ...rows.map(renderRow)),
  );
}

export function renderLabel(text: string, control: HTMLElement): HTMLElement {
  return createElement("label", {}, text, control);
}

export function renderButton(text: string, onClick: () => void): HTMLButtonElement {
  const button = createElement("button", { type: "button" }, text);
  button.addEventListener("click", onClick);
  return button;
}

export function renderForm(onSubmit: () => void, ...children: Content[]): HTMLElement {
  const form = createElement("form", {}, ...children);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    onSubmit();
  });
  return form;
}

export function saveFile(name: string, content: Uint8Array | string): void {
  const url = URL.createObjectURL(
    new Blob([typeof content === "string" ? content : new Uint8Array(content)]),
  );
  createElement("a", { href: url, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(url), DOWNLOAD_URL_LIFETIME_MS);
}
