/** The published fraud proofs. */

import type { Client } from "@veract/sdk";
import {
  type Content,
  createElement,
  loadContent,
  renderButton,
  renderDownloadButton,
  renderHeading,
  renderNote,
  renderSection,
  renderTable,
} from "../dom.js";
import { formatCount, formatNodes, renderShortId, renderSlotLink } from "../format.js";
import { VerificationPanel } from "../verification-panel.js";

export async function renderFraudPage(client: Client): Promise<Content[]> {
  const { convictions, nodes, genesis } = await client.refreshRegistry();
  const panel = new VerificationPanel();
  const downloadStatus = createElement("div", {});
  const verifyProof = (hash: string) =>
    loadContent(downloadStatus, async () => {
      panel.showContent();
      const file = new Blob([new Uint8Array(await client.downloadFraudProof(hash))]);
      panel.startTask({ kind: "file", genesis, file });
      return [];
    });
  const rows = convictions
    .toReversed()
    .map(({ proof, version, culprits, revokedCheckpoint: revoked }) => ({
      Proof: renderShortId(proof),
      Culprits: formatNodes(nodes, culprits),
      "Registry version": formatCount(version),
      "Revoked checkpoint": revoked ? renderSlotLink(revoked.process, revoked.slot) : "none",
      Check: renderButton("Verify", () => verifyProof(proof)),
      File: renderDownloadButton("Download", `${proof}.proof`, () =>
        client.downloadFraudProof(proof),
      ),
    }));
  return [
    renderHeading("Fraud proofs"),
    renderNote(
      "A fraud proof shows that a node signed a false statement. The network replaces its culprits.",
    ),
    renderSection(
      "Published proofs",
      renderTable(rows, "No fraud proof has been published."),
      downloadStatus,
      panel.element,
    ),
  ];
}
