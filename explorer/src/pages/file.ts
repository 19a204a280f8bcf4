/** Verifies dropped proof files without any request. */

import { computeNetworkId, describeError, type Genesis, isHex, parseGenesis } from "@veract/sdk";
import {
  type Content,
  createElement,
  renderButton,
  renderCode,
  renderForm,
  renderHeading,
  renderLabel,
  renderNote,
  renderNotice,
  renderSection,
} from "../dom.js";
import { escapeText } from "../format.js";
import { getEmbeddedGenesis, getGatewayUrl, isSavedCopy } from "../network.js";
import { renderNoVerdict } from "../verdict.js";
import { VerificationPanel } from "../verification-panel.js";

/** A genesis file of 20,000 nodes has about 5 MB. */
const MAX_GENESIS_BYTES = 16 << 20;

async function readGenesis(file: File): Promise<Genesis> {
  const name = escapeText(file.name);
  if ((await file.slice(0, 8).text()) === "VERACTPF")
    throw new Error(`${name} is a proof file, which belongs in step 2. Remove it from step 1.`);
  const content = file.size <= MAX_GENESIS_BYTES ? await file.text() : "";
  try {
    return parseGenesis(content);
  } catch (cause) {
    // The parser's message quotes the file, which may be binary data or a secret key.
    throw new Error(`${name} is not a genesis file. Choose the network's network.toml.`, { cause });
  }
}

/** Returns the genesis that the user trusts. The embedded one counts only if `networkId` names it. */
async function selectGenesis(file: File | undefined, networkId: string): Promise<Genesis> {
  if (!file && !networkId) throw new Error("Choose a genesis file or enter a network id.");
  if (networkId && !isHex(networkId, 32))
    throw new Error("A network id has 64 hexadecimal digits.");
  const genesis = file ? await readGenesis(file) : findEmbeddedGenesis();
  if (!genesis || (networkId && networkId !== computeNetworkId(genesis))) {
    throw new Error(
      `${file ? escapeText(file.name) : "This page"} does not hold the genesis of network ${networkId}. Choose that network's genesis file.`,
    );
  }
  return genesis;
}

/** The page in the repository has no genesis. */
function findEmbeddedGenesis(): Genesis | undefined {
  try {
    return getEmbeddedGenesis();
  } catch {
    return undefined;
  }
}

/** Renders an input that is empty after each choice, so that choosing a file again is a change. */
function renderFileInput(
  attributes: Record<string, string>,
  onChoice: (files: File[]) => void,
): HTMLInputElement {
  const input = createElement("input", { type: "file", ...attributes });
  input.addEventListener("change", () => {
    const files = [...(input.files ?? [])];
    input.value = "";
    onChoice(files);
  });
  return input;
}

/** The verdicts on one choice of files under one genesis. */
class VerdictList {
  readonly element = createElement("div", {});
  #panels: VerificationPanel[] = [];

  clearVerdicts(): void {
    for (const panel of this.#panels) panel.showContent();
    this.#panels = [];
    this.element.replaceChildren();
  }

  /** Verifies `files` one at a time. Several files also get a summary, above their verdicts. */
  async verifyFiles(files: File[], loadGenesis: () => Promise<Genesis>): Promise<void> {
    this.clearVerdicts();
    const tasks = files.map((file) => ({ file, panel: new VerificationPanel() }));
    const panels = (this.#panels = tasks.map(({ panel }) => panel));
    const genesis = await loadGenesis().catch(describeError);
    if (this.#panels !== panels) return;
    if (typeof genesis === "string") {
      this.element.append(createElement("div", { role: "status" }, renderNoVerdict([genesis])));
      return;
    }
    const unverifiedNames = [];
    for (const { file, panel } of tasks) {
      this.element.append(panel.element);
      const result = await panel.runTask(() => ({ kind: "file", genesis, file }));
      if (this.#panels !== panels) return;
      if (!result || "reason" in result) unverifiedNames.push(escapeText(file.name));
    }
    if (files.length > 1) this.element.prepend(renderSummary(files.length, unverifiedNames));
    this.element.querySelector("strong")?.scrollIntoView({ block: "nearest" });
  }
}

function renderSummary(fileCount: number, unverifiedNames: string[]): HTMLElement {
  if (unverifiedNames.length === 0)
    return renderNotice("success", `All ${fileCount} files are valid`);
  const title = `Not valid or not checked: ${unverifiedNames.length} of ${fileCount} files`;
  return renderNotice("failure", title, unverifiedNames.join(", "));
}

export function renderFilePage(): Content[] {
  const verdicts = new VerdictList();
  let genesisFile: File | undefined;
  let proofFiles: File[] = [];
  const idInput = createElement("input", {
    type: "text",
    size: "48",
    spellcheck: "false",
    autocomplete: "off",
    placeholder: "64 hexadecimal digits",
  });
  const verifyFiles = () => {
    const networkId = idInput.value.trim().toLowerCase();
    if (proofFiles.length === 0 && !genesisFile) verdicts.clearVerdicts();
    else void verdicts.verifyFiles(proofFiles, () => selectGenesis(genesisFile, networkId));
  };
  idInput.addEventListener("input", verifyFiles);

  const genesisChoice = createElement("span", { class: "controls" });
  const chooseGenesis = ([file]: File[]) => {
    genesisFile = file;
    const removeGenesis = () => {
      chooseGenesis([]);
      genesisInput.focus();
    };
    genesisChoice.replaceChildren(
      ...(file ? [renderCode(escapeText(file.name)), renderButton("Remove", removeGenesis)] : []),
    );
    verifyFiles();
  };
  const genesisInput = renderFileInput({}, chooseGenesis);
  const chooseProofs = (files: File[]) => {
    proofFiles = files;
    verifyFiles();
  };
  const dropTarget = renderLabel(
    "Drop a bundle, assignment or fraud proof here",
    renderFileInput({ multiple: "" }, chooseProofs),
  );
  dropTarget.className = "drop-target";

  const saveLink = createElement(
    "a",
    { href: getGatewayUrl(), download: "veract-explorer.html" },
    "Save a copy for offline use",
  );
  const page = createElement(
    "div",
    {},
    renderHeading("Verify a file"),
    renderNote(
      "The file stays in this browser, and verification makes no request. ",
      isSavedCopy() ? "" : saveLink,
    ),
    renderSection(
      "1. The network that you trust",
      renderNote("Supply either one, from a source other than the sender of the file."),
      renderForm(
        verifyFiles,
        renderLabel("Genesis file", genesisInput),
        genesisChoice,
        renderLabel("Network id", idInput),
      ),
    ),
    renderSection("2. The proof file", dropTarget, verdicts.element),
  );
  // A drop that misses the target must not leave the verdict on an earlier file in place.
  const controller = new AbortController();
  const { signal } = controller;
  addEventListener("hashchange", () => controller.abort(), { signal });
  signal.addEventListener("abort", () => verdicts.clearVerdicts());
  addEventListener("dragover", (event) => event.preventDefault(), { signal });
  const acceptDrop = (event: DragEvent) => {
    if (event.target === genesisInput || event.target === idInput) return;
    event.preventDefault();
    chooseProofs([...(event.dataTransfer?.files ?? [])]);
  };
  addEventListener("drop", acceptDrop, { signal });
  return [page];
}
