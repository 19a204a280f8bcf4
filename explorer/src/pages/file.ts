/** Verifies dropped proof files, and compares them with the current history if a node serves the page. */

import { computeNetworkId, describeError, type Genesis, isHex, parseGenesis } from "@veract/sdk";
import {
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
import { hasStateChanged, loadNetworkState, type NetworkState } from "../file-history.js";
import { escapeText } from "../format.js";
import { waitForNextCheck } from "../history.js";
import { findEmbeddedGenesis, getGatewayUrl, isSavedCopy } from "../network.js";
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

/** Returns whether `file` parses as a genesis file. */
function isGenesisFile(file: File): Promise<boolean> {
  return readGenesis(file).then(
    () => true,
    () => false,
  );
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
    const tasks = files.map((file) => ({ file, panel: new VerificationPanel(true) }));
    const panels = (this.#panels = tasks.map(({ panel }) => panel));
    const genesis = await loadGenesis().catch(describeError);
    if (this.#panels !== panels) return;
    if (typeof genesis === "string") {
      this.element.append(createElement("div", { role: "status" }, renderNoVerdict([genesis])));
      return;
    }
    const loading = loadNetworkState(genesis);
    const unverifiedNames = [];
    let isCurrent = true;
    for (const { file, panel } of tasks) {
      this.element.append(panel.element);
      const loadTask = async () => {
        const knownConvictions = (await loading)?.convictions;
        return { kind: "file", genesis, file, knownConvictions } as const;
      };
      const result = await panel.runTask(loadTask, loading);
      if (this.#panels !== panels) return;
      const history = result && "history" in result ? result.history : undefined;
      if (!history || history === "lost" || history === "ended")
        unverifiedNames.push(escapeText(file.name));
      isCurrent &&= history === "current";
    }
    if (files.length > 1)
      this.element.prepend(renderSummary(files.length, unverifiedNames, isCurrent));
    this.element.querySelector("strong")?.scrollIntoView({ block: "nearest" });
    const state = await loading;
    if (state && files.length > 0 && (await this.#waitForChange(genesis, state, panels)))
      void this.verifyFiles(files, () => Promise.resolve(genesis));
  }

  /** Returns true once a recovery or conviction outdates `panels`, and false once they are replaced. */
  async #waitForChange(
    genesis: Genesis,
    previous: NetworkState,
    panels: VerificationPanel[],
  ): Promise<boolean> {
    for (;;) {
      await waitForNextCheck();
      const state = document.hidden ? undefined : await loadNetworkState(genesis);
      if (this.#panels !== panels) return false;
      if (state && hasStateChanged(previous, state)) return true;
    }
  }
}

function renderSummary(
  fileCount: number,
  unverifiedNames: string[],
  isCurrent: boolean,
): HTMLElement {
  if (unverifiedNames.length > 0) {
    const title = `Not valid or not checked: ${unverifiedNames.length} of ${fileCount} files`;
    return renderNotice("failure", title, unverifiedNames.join(", "));
  }
  const title = `All ${fileCount} files are valid`;
  return isCurrent
    ? renderNotice("success", title)
    : renderNotice(
        "neutral",
        title,
        "Not all are known to be of the current history. Each verdict says more.",
      );
}

function renderGenesisNotice(file: File, isAdopted: boolean): HTMLElement {
  return renderNotice(
    "warning",
    `${escapeText(file.name)} is a genesis file, and no proof`,
    isAdopted
      ? "It is now the network that you trust, in step 1. Remove it if it came from the sender of the proof, who could have invented that network."
      : "It was ignored, because step 1 already has one. Remove that one to use this one instead.",
  );
}

export function renderFilePage(): HTMLElement {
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

  const genesisNotice = createElement("div", {});
  const genesisChoice = createElement("span", { class: "controls" });
  const chooseGenesis = ([file]: File[]) => {
    genesisFile = file;
    genesisNotice.replaceChildren();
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
  let latestChoice: File[] | undefined;
  /** A genesis file goes to step 1, but never replaces the one that the user has chosen there. */
  const chooseFiles = async (files: File[]) => {
    latestChoice = files;
    verdicts.clearVerdicts();
    const flags = await Promise.all(files.map(isGenesisFile));
    if (latestChoice !== files) return;
    const [genesis] = files.filter((_, index) => flags[index]);
    const proofs = files.filter((_, index) => !flags[index]);
    if (!genesis || proofs.length > 0) proofFiles = proofs;
    const isAdopted = genesis && !genesisFile;
    if (isAdopted) chooseGenesis([genesis]);
    else verifyFiles();
    genesisNotice.replaceChildren(genesis ? renderGenesisNotice(genesis, isAdopted ?? false) : "");
  };
  const dropTarget = renderLabel(
    "Drop a bundle, assignment or fraud proof here",
    renderFileInput({ multiple: "" }, (files) => void chooseFiles(files)),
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
      isSavedCopy()
        ? "This copy makes no request, so its verdicts do not cover later restores or fraud proofs. "
        : "The file stays in this browser. The page asks its node only for later restores and fraud proofs, and for the slots that the file shows. ",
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
    renderSection("2. The proof file", dropTarget, genesisNotice, verdicts.element),
  );
  // A drop that misses the target must not leave the verdict on an earlier file in place.
  addEventListener("dragover", (event) => page.isConnected && event.preventDefault());
  addEventListener("drop", (event) => {
    const files = [...(event.dataTransfer?.files ?? [])];
    const isHandledByInput =
      (event.target === idInput && files.length === 0) ||
      (event.target === genesisInput && files.length === 1);
    if (!page.isConnected || isHandledByInput) return;
    event.preventDefault();
    void chooseFiles(files);
  });
  return page;
}
