/** Reads the state of the example auction, and whether its sale is final. */

import { type Client, type Hex, readEntries } from "@veract/sdk";
import {
  type AuctionStatus,
  decodeAuctionStatus,
  decodeMarketMessage,
  STATUS_QUERY,
} from "./market.js";

type StatusAtSlot = AuctionStatus & { slot: bigint; logHash: Hex };

/** The log hashes of the closed auctions whose sellers are known to be paid. */
const paidLogHashes = new Set<Hex>();

export async function fetchAuctionStatus(
  client: Client,
  auction: Hex,
  options: { slot?: bigint } = {},
): Promise<StatusAtSlot> {
  const { outcome, slot, logHash } = await client.runQuery(auction, STATUS_QUERY, options);
  if (outcome.status !== "success")
    throw new Error(`the auction's status query ended with ${outcome.status}`);
  return { ...decodeAuctionStatus(outcome.output), slot, logHash };
}

/** Returns the first slot after `openSlot` at which `auction` is closed. */
async function findClosingSlot(
  client: Client,
  auction: Hex,
  openSlot: bigint,
  closedSlot: bigint,
): Promise<bigint> {
  while (openSlot + 1n < closedSlot) {
    const slot = (openSlot + closedSlot) / 2n;
    if ((await fetchAuctionStatus(client, auction, { slot })).phase === "closed") closedSlot = slot;
    else openSlot = slot;
  }
  return closedSlot;
}

/** Returns whether the `Credit` that `slot` of `auction` sent, or its deferred copy, has succeeded. */
async function isSellerPaid(client: Client, auction: Hex, slot: bigint): Promise<boolean> {
  let sender = (await readEntries(client, auction, slot, slot, { skipMarks: true }))[0]?.messageId;
  if (!sender) return false;
  const { messages } = await client.readCascade(sender, { process: auction, skipMarks: true });
  for (const { messageId, process, parent, result } of messages) {
    if (parent !== sender || !result) continue;
    const { message } = await client.findMessage(messageId, { process, skipMarks: true });
    if (decodeMarketMessage(message, "escrow")?.name !== "Credit") continue;
    if (result.outcome.status !== "deferred") return result.outcome.status === "success";
    sender = messageId;
  }
  return false;
}

/** A closed auction still removes and refunds its leader if the seller's `Credit` fails. */
export async function isStatusFinal(
  client: Client,
  auction: Hex,
  { phase, leader, slot, logHash }: StatusAtSlot,
): Promise<boolean> {
  if (phase !== "closed") return false;
  if (!leader || paidLogHashes.has(logHash)) return true;
  const closingSlot = await findClosingSlot(client, auction, leader.slot, slot);
  if (await isSellerPaid(client, auction, closingSlot)) paidLogHashes.add(logHash);
  return paidLogHashes.has(logHash);
}
