/** Readable forms of the example market's messages. Its payloads have the postcard encoding. */

import { encodeHex, type Message } from "@veract/sdk";
import { getMessageName } from "@veract/sdk/market";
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

const PROCESS_ID_BYTES = 24;
const PHASES = ["open", "closing", "closed"] as const;
export const STATUS_QUERY = Uint8Array.of(0);

/** Reads fields directly, because a page shows messages before their module has arrived. */
class VarintReader {
  constructor(
    private readonly bytes: Uint8Array,
    public offset: number,
  ) {}

  readInteger(): bigint | undefined {
    const bytes = this.bytes.subarray(this.offset, this.offset + 10);
    const length = bytes.findIndex((byte) => byte < 0x80) + 1;
    const value = bytes
      .subarray(0, length)
      .reduceRight((sum, byte) => (sum << 7n) | BigInt(byte & 0x7f), 0n);
    this.offset += length;
    return length > 0 && value < 1n << 64n ? value : undefined;
  }
}

export interface AuctionStatus {
  /** A closing auction takes no more bids, and waits for those in flight. */
  phase: (typeof PHASES)[number];
  leader: { amount: bigint; slot: bigint } | undefined;
}

/** Decodes an auction's answer to {@link STATUS_QUERY}. */
export function decodeAuctionStatus(answer: Uint8Array): AuctionStatus {
  const reader = new VarintReader(answer, 0);
  const phase = PHASES[Number(reader.readInteger())] ?? "open";
  const hasLeader = reader.readInteger() === 1n;
  reader.offset += PROCESS_ID_BYTES;
  const [amount = 0n, slot = 0n] = [reader.readInteger(), reader.readInteger()];
  return { phase, leader: hasLeader ? { amount, slot } : undefined };
}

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
  const reader = new VarintReader(payload, 0);
  // The tag precedes the fields.
  for (const fieldName of ["", ...(FIELD_NAMES[name] ?? [])]) {
    const value = reader.readInteger();
    if (value === undefined) return undefined;
    if (fieldName) fields.set(fieldName, value);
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
