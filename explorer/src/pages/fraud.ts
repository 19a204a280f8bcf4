/** The published fraud proofs. */

import type { Client } from "@veract/sdk";
import {
  type Content,
  createElement,
  renderButton,
  renderHeading,
  renderNote,
  renderSection,
  renderTable,
} from "../dom.js";
import { renderDownload } from "../download.js";
import { loadNetworkState } from "../file-history.js";
import { formatCount, formatNodes, renderShortId, renderSlotLink } from "../format.js";
import { LiveContent } from "../live.js";
import { listKnownConvictions } from "../network.js";
import { fetchNetworkReport, listNodeNames, loadRegistry } from "../registry.js";
import { VerificationPanel } from "../verification-panel.js";

async function renderProofs(client: Client, panel: VerificationPanel): Promise<Content[]> {
  const { registry, notice } = await loadRegistry(await fetchNetworkReport());
  const [{ genesis }, convictions] = [registry, listKnownConvictions(client)];
  const verifyProof = (hash: string) =>
    void panel.runTask(async () => {
      const bytes = new Uint8Array(await client.downloadFraudProof(hash));
      return { kind: "file", genesis, file: new File([bytes], `${hash}.proof`) };
    }, loadNetworkState(genesis));
  const latestFirst = convictions.toReversed();
  const rows = latestFirst.map(({ proof, version, culprits, revokedCheckpoint: revoked }) => ({
    Proof: renderShortId(proof),
    Culprits: formatNodes(listNodeNames(registry), culprits),
    "Registry version": formatCount(version),
    "Revoked checkpoint": revoked ? renderSlotLink(revoked.process, revoked.slot) : "none",
    Check: renderButton("Verify", () => verifyProof(proof)),
    File: createElement(
      "div",
      {},
      ...renderDownload("Download", async () => ({
        name: `${proof}.proof`,
        content: await client.downloadFraudProof(proof),
      })),
    ),
  }));
  const emptyText = notice ? "Unknown." : "No fraud proof has been published.";
  const keys = latestFirst.map(({ proof }) => proof);
  return [createElement("div", {}, notice ?? ""), renderTable(rows, emptyText, keys)];
}

export function renderFraudPage(client: Client): Content[] {
  const panel = new VerificationPanel();
  return [
    renderHeading("Fraud proofs"),
    renderNote(
      "A fraud proof shows that a node signed a false statement. The network replaces its culprits.",
    ),
    renderSection(
      "Published proofs",
      new LiveContent(() => renderProofs(client, panel)).element,
      panel.element,
    ),
  ];
}
