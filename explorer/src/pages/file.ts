/** Verifies a dropped proof file without any request. */

import { computeNetworkId, describeError, type Genesis, parseGenesis } from "@veract/sdk";
import {
  type Content,
  createElement,
  renderForm,
  renderHeading,
  renderLabel,
  renderNote,
  renderNotice,
  renderSection,
} from "../dom.js";
import { getEmbeddedGenesis, getGatewayUrl, isSavedCopy } from "../network.js";
import { VerificationPanel } from "../verification-panel.js";

/** Returns the genesis that the user trusts. The embedded one counts only if `networkId` names it. */
async function selectGenesis(file: File | undefined, networkId: string): Promise<Genesis> {
  if (!file && !networkId) throw new Error("Choose a genesis file or enter a network id.");
  const genesis = file ? parseGenesis(await file.text()) : getEmbeddedGenesis();
  if (networkId && networkId !== computeNetworkId(genesis)) {
    throw new Error(
      `${file?.name ?? "This page"} does not hold the genesis of network ${networkId}. Choose that network's genesis file.`,
    );
  }
  return genesis;
}

function renderDropTarget(input: HTMLInputElement): HTMLElement {
  const target = renderLabel("Drop a bundle, assignment or fraud proof here", input);
  target.className = "drop-target";
  target.addEventListener("dragover", (event) => event.preventDefault());
  target.addEventListener("drop", (event) => {
    event.preventDefault();
    input.files = event.dataTransfer?.files ?? null;
    input.dispatchEvent(new Event("change"));
  });
  return target;
}

export function renderFilePage(): Content[] {
  const panel = new VerificationPanel();
  const genesisInput = createElement("input", { type: "file" });
  const idInput = createElement("input", {
    type: "text",
    size: "48",
    spellcheck: "false",
    placeholder: "64 hexadecimal digits",
  });
  const proofInput = createElement("input", { type: "file" });
  const verifyFile = () => {
    panel.showContent();
    const file = proofInput.files?.[0];
    if (!file) return;
    selectGenesis(genesisInput.files?.[0], idInput.value.trim().toLowerCase()).then(
      (genesis) => panel.startTask({ kind: "file", genesis, file }),
      (error: unknown) =>
        panel.showContent(renderNotice("warning", "No verdict", describeError(error))),
    );
  };
  for (const input of [genesisInput, idInput, proofInput])
    input.addEventListener("change", verifyFile);
  const saveLink = createElement(
    "a",
    { href: getGatewayUrl(), download: "veract-explorer.html" },
    "Save a copy for offline use",
  );
  return [
    renderHeading("Verify a file"),
    renderNote(
      "The file stays in this browser, and verification makes no request. ",
      isSavedCopy() ? "" : saveLink,
    ),
    renderSection(
      "1. The network that you trust",
      renderNote("Supply either one, from a source other than the sender of the file."),
      renderForm(
        verifyFile,
        renderLabel("Genesis file", genesisInput),
        renderLabel("Network id", idInput),
      ),
    ),
    renderSection("2. The proof file", renderDropTarget(proofInput), panel.element),
  ];
}
