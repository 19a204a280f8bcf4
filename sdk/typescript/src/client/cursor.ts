/** Positions in a log that also name the history before them. */

import { InvalidInputError, UnavailableError, VerificationError } from "../errors.js";
import type { OptionSchema } from "../options.js";
import type { Hex } from "../protocol/bytes.js";
import { checkLogPage, logPageCodec } from "../protocol/log-page.js";
import type { Connection } from "./connection.js";
import { decodeField, type Gateway } from "./gateway.js";
import { getProcessPath } from "./paths.js";

/** The last slot that a reader has consumed. Every entry and result is one. */
export interface Cursor {
  slot: bigint;
  /** Covers the network, the process and every entry up to `slot`. */
  logHash: Hex;
}

/** Where a read starts. */
export interface Start {
  /** Default: 1. A slot names no history, so prefer `after` to resume. */
  from?: bigint;
  /** Instead of `from`: the last consumed entry or result, or its {@link formatCursor} text. */
  after?: Cursor | string;
}

export const START_OPTIONS: OptionSchema<Start> = {
  from: "a bigint",
  after: "a cursor or its text",
};

/** The log no longer contains what a reader has consumed. A retry fails in the same way. */
export class HistoryChangedError extends VerificationError {
  override name = "HistoryChangedError";

  constructor(cause: string) {
    super(`history changed: ${cause}`);
  }
}

/** Returns the text that the command line and the HTTP API use too. */
export function formatCursor({ slot, logHash }: Cursor): string {
  return `${slot}-${logHash}`;
}

export function parseCursor(cursor: Cursor | string): Cursor {
  const text = typeof cursor === "string" ? cursor : formatCursor(cursor);
  const [, slot = "0", logHash = ""] = /^(\d{1,20})-([0-9a-f]{64})$/.exec(text) ?? [];
  if (BigInt(slot) < 1n || BigInt(slot) >= 2n ** 64n - 1n) {
    throw new InvalidInputError(
      "a cursor must be SLOT-LOG_HASH: a slot from 1, and 64 lowercase hexadecimal digits",
    );
  }
  return { slot: BigInt(slot), logHash };
}

export function resolveStart({ from, after }: Start): { from: bigint; cursor?: Cursor } {
  if (after === undefined) return { from: from ?? 1n };
  if (from !== undefined) throw new InvalidInputError("pass either from or after, not both");
  const cursor = parseCursor(after);
  return { from: cursor.slot + 1n, cursor };
}

/** Returns the certified position at `slot`, or undefined if `gateway` claims that there is none. */
export async function fetchCursor(
  connection: Connection,
  gateway: Gateway,
  process: Hex,
  slot: bigint,
): Promise<Cursor | undefined> {
  const request = {
    path: `${getProcessPath(process)}/log`,
    query: { from: slot, to: slot, proof_only: true },
  };
  const json = await gateway.fetchJson(request).catch((error: unknown) => {
    if (!(error instanceof InvalidInputError)) throw error;
  });
  if (json === undefined) return undefined;
  const [entry] = await connection.verifyResponse(gateway, (context) =>
    checkLogPage(context, decodeField(logPageCodec, json), process, slot),
  );
  return entry && { slot, logHash: entry.logHash };
}

/** Throws a {@link HistoryChangedError} unless the log of `process` contains `cursor`. */
export async function checkCursor(
  connection: Connection,
  process: Hex,
  cursor: Cursor,
  signal?: AbortSignal,
): Promise<void> {
  // The path is validated here, where its error is not taken for a gateway's refusal.
  getProcessPath(process);
  const divergence = await connection.pool.runOperation(
    async (gateway) => {
      const logHash = (await fetchCursor(connection, gateway, process, cursor.slot))?.logHash;
      if (logHash)
        return logHash === cursor.logHash ? undefined : `has log hash ${logHash} at that slot`;
      const quorum = await connection.fetchReports(gateway, process);
      const lastSlot = quorum.getMaximum(({ lastSlot }) => lastSlot);
      if (lastSlot < cursor.slot) return `ends at slot ${lastSlot}`;
      throw new UnavailableError(`gateway ${gateway.url} lacks slot ${cursor.slot}`);
    },
    { signal },
  );
  if (divergence) {
    throw new HistoryChangedError(
      `cursor ${formatCursor(cursor)} is not in the log of process ${process}, which ${divergence}. The network was restored from a backup, or the cursor belongs to another process or network. Discard what was read, and start again from slot 1`,
    );
  }
}
