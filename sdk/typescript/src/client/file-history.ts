/** Compares a proof file with the network's current history, which a recovery may have replaced. */

import { describeError, UnavailableError } from "../errors.js";
import { parseOptions } from "../options.js";
import { type FileHistory, type Verdict, verifyProofFile } from "../verifier/proof-file.js";
import { REPLAY_OPTIONS, type ReplayOptions } from "../verifier/replay.js";
import type { Client } from "./client.js";
import { HistoryChangedError } from "./cursor.js";
import { isGatewayFailure } from "./gateway-pool.js";

const CONCURRENT_CHECK_COUNT = 16;

/** Returns whether the network has kept what a file shows, on the assumption that its history has ended. */
export async function findEndedHistory(client: Client, verdict: Verdict): Promise<FileHistory> {
  if (verdict.kind === "fraud_proof") {
    const isConvicted = (id: number) => client.registry.nodes[id]?.status === "convicted";
    return verdict.culprits.length > 0 && verdict.culprits.every(isConvicted) ? "kept" : "ended";
  }
  const positions = verdict.positions.values();
  const checkPositions = async () => {
    for (const position of positions) await client.checkCursor(position.process, position);
  };
  const checks = Array.from({ length: CONCURRENT_CHECK_COUNT }, checkPositions);
  const errors = (await Promise.allSettled(checks)).flatMap((check): unknown[] =>
    check.status === "rejected" ? [check.reason] : [],
  );
  if (errors.some((error) => error instanceof HistoryChangedError)) return "lost";
  return errors.length > 0 ? "ended" : "kept";
}

/** Returns the history of a file with the client's own recovery epoch. A rollback of every host keeps that epoch. */
export async function findOngoingHistory(client: Client, verdict: Verdict): Promise<FileHistory> {
  if (verdict.kind === "fraud_proof") return "current";
  const history = await findEndedHistory(client, verdict);
  if (history === "lost") return history;
  return history === "kept" ? "current" : "unchecked";
}

/**
 * Like `verifyProofFile`, under the convictions and the history that a storage majority confirms.
 *
 * @throws HistoryChangedError if a recovery has lost a slot of the file.
 */
export async function verifyProofFileOnline(
  client: Client,
  file: Uint8Array,
  options?: ReplayOptions,
): Promise<Verdict> {
  options = parseOptions(options, REPLAY_OPTIONS);
  const { genesis, convictions, recoveryEpoch } = await client
    .getCurrentRegistry()
    .catch((cause: unknown) => {
      // A gateway's invalid answer is no verdict on the file.
      if (!isGatewayFailure(cause)) throw cause;
      throw new UnavailableError(`the current history is unknown: ${describeError(cause)}`, {
        cause,
      });
    });
  const knownConvictions = [...convictions, ...(options.knownConvictions ?? [])];
  const verdict = await verifyProofFile(genesis, file, { ...options, knownConvictions });
  const findHistory =
    verdict.recoveryEpoch === recoveryEpoch ? findOngoingHistory : findEndedHistory;
  const epochs = `the file has recovery epoch ${verdict.recoveryEpoch}, and the network has epoch ${recoveryEpoch}`;
  // A replaced administrator key can forge a file of any epoch, but not the network's logs.
  const history = verdict.recoveryEpoch <= recoveryEpoch && (await findHistory(client, verdict));
  if (history === "current" || history === "kept") return { ...verdict, history };
  if (history === "lost")
    throw new HistoryChangedError(`${epochs}, which lacks a slot of the file`);
  throw new UnavailableError(`${epochs}, which does not confirm the file`);
}
