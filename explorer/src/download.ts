/** A button that fetches a file and saves it. */

import { createElement, renderButton, renderNote, renderNotice, saveFile } from "./dom.js";
import { renderError } from "./errors.js";
import { formatCount } from "./format.js";

export interface Download {
  name: string;
  content: Uint8Array;
}

/** Returns the button, and the element that reports its progress and result. */
export function renderDownload(
  text: string,
  fetchFile: () => Promise<Download>,
): [HTMLElement, HTMLElement] {
  const status = createElement("div", { "aria-live": "polite", "data-is-static": "" });
  const downloadFile = async () => {
    status.replaceChildren(renderNote("Loading…"));
    try {
      const { name, content } = await fetchFile();
      saveFile(name, content);
      status.replaceChildren(
        renderNote(`Downloaded ${name}, ${formatCount(content.length)} bytes.`),
      );
    } catch (error) {
      status.replaceChildren(renderNotice("failure", "Download failed", ...renderError(error)));
    }
  };
  return [renderButton(text, () => void downloadFile()), status];
}
