/** Readable forms of the example market's messages. Its payloads have the postcard encoding. */

import { encodeHex, type Message } from "@veract/sdk";
import { getMessageName } from "@veract/sdk/market";
import type { Tone } from "./dom.js";
import { formatCount } from "./format.js";

/** The leading integer fields of each message. Those with an empty name are not shown. */
const FIELD_NAMES: Partial<Record<string, string[]>> = {
  Bid: ["amount"],
  Quote: ["", "price"],
  Reserve: ["", "amount"],
  Release: ["", "amount"],
  Capture: ["amount"],
  Credit: ["amount"],
  Refund: ["amount"],
  Valuation: ["index"],
  SellerNotice: ["price"],
  PriceUpdate: ["price"],
  IndexUpdate: ["moving price"],
};

/** What an auction's output means for the bid that caused it. */
export const BID_OUTCOMES = new Map<string, { tone: Tone; title: string; meaning: string }>([
  [
    "leading",
    {
      tone: "success",
      title: "Took the lead",
      meaning: "Its funds were reserved, and no funded bid was better at that moment.",
    },
  ],
  [
    "outbid",
    {
      tone: "warning",
      title: "Outbid",
      meaning:
        "Another funded bid was higher, or equal and earlier, or the auction had ended. Its funds were released.",
    },
  ],
  [
    "unfunded",
    {
      tone: "failure",
      title: "Unfunded",
      meaning: "The bidder's escrow agent lacked the funds, so the bid did not count.",
    },
  ],
  [
    "closed",
    {
      tone: "failure",
      title: "Too late",
      meaning: "The auction had closed, so the bid did not count.",
    },
  ],
]);

export interface MarketMessage {
  name: string;
  fields: Map<string, bigint>;
}

/** Returns undefined unless `message` is a well-formed message to the market module `moduleName`. */
export function decodeMarketMessage(
  message: Message,
  moduleName: string,
): MarketMessage | undefined {
  if (message.kind === "timer" || message.body.spawn || message.body.action) return undefined;
  const { payload } = message.body;
  const name = getMessageName(moduleName, payload);
  if (!name) return undefined;
  const fields = new Map<string, bigint>();
  let offset = 1;
  for (const fieldName of FIELD_NAMES[name] ?? []) {
    const bytes = payload.subarray(offset, offset + 10);
    const length = bytes.findIndex((byte) => byte < 0x80) + 1;
    const value = bytes
      .subarray(0, length)
      .reduceRight((sum, byte) => (sum << 7n) | BigInt(byte & 0x7f), 0n);
    if (length === 0 || value >= 1n << 64n) return undefined;
    if (fieldName) fields.set(fieldName, value);
    offset += length;
  }
  return { name, fields };
}

export function formatMarketMessage({ name, fields }: MarketMessage): string {
  return [name, ...[...fields].map(([name, value]) => `${name} ${formatCount(value)}`)].join(", ");
}

/** Returns the public key whose funds an escrow agent holds, from the payload of its spawn. */
export function findEscrowHolder(moduleName: string, spawnPayload: Uint8Array): string | undefined {
  return moduleName === "escrow" && spawnPayload.length > 96
    ? encodeHex(spawnPayload.subarray(64, 96))
    : undefined;
}

/** The part of an escrow agent in a bid's cascade, by the first of these messages that it gets. */
export const ESCROW_ROLES = new Map([
  ["Reserve", "bidder's escrow"],
  ["SellerNotice", "seller's escrow"],
  ["Credit", "seller's escrow"],
  ["Capture", "winner's escrow"],
  ["Release", "previous leader's escrow"],
]);
