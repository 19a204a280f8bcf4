/** What the example auction's outputs and state mean for a bid. */

import {
  type Client,
  decodeText,
  type ExecutionResult,
  type HashedEntry,
  type Message,
  type Neighbor,
} from "@veract/sdk";
import { fetchAuctionStatus, isStatusFinal } from "./auction.js";
import type { Code } from "./code.js";
import { createElement, renderBadge, type Tone } from "./dom.js";
import { formatCount } from "./format.js";
import { type AuctionStatus, decodeMarketMessage } from "./market.js";

export interface BidOutcome {
  tone: Tone;
  title: string;
  meaning: string;
}

function defineRejection(title: string, cause: string): BidOutcome {
  return { tone: "failure", title, meaning: `${cause}, so the bid did not count.` };
}

/** Its tone is neutral, because the winner and every bid that was overtaken have this outcome. */
export const LEADING: BidOutcome = {
  tone: "neutral",
  title: "Took the lead",
  meaning:
    "Its funds were reserved, and no funded bid was better at that moment. That does not mean that it won.",
};
export const OVERTAKEN: BidOutcome = {
  tone: "warning",
  title: "Lost the lead",
  meaning: "Its funds were reserved and it led for a time, but it is no longer the leading bid.",
};
const WON: BidOutcome = {
  tone: "success",
  title: "Won",
  meaning: "It was the leading bid when the auction closed, and the seller is paid.",
};
export const OUTBID: BidOutcome = {
  tone: "warning",
  title: "Outbid",
  meaning: "Another funded bid was higher, or equal and earlier, or the auction had ended.",
};
export const REJECTED = defineRejection("Rejected", "The auction refused it");
export const NO_ESCROW = defineRejection(
  "No escrow account",
  "The escrow account that it names does not exist",
);
export const UNRESERVED = defineRejection(
  "Not reserved",
  "A message failed before its funds were reserved",
);

const OUTPUT_OUTCOMES = new Map<string | undefined, BidOutcome>([
  ["leading", LEADING],
  ["outbid", OUTBID],
  ["unfunded", defineRejection("Unfunded", "The bidder's escrow agent lacked the funds")],
  ["closed", defineRejection("Too late", "The auction had closed")],
]);

export function isBid(message: Message | undefined, code: Code): boolean {
  return message?.kind === "client" && decodeMarketMessage(message, code.name)?.name === "Bid";
}

export function convertBidOutput(output: Uint8Array): BidOutcome | undefined {
  return OUTPUT_OUTCOMES.get(decodeText(output));
}

export function findNeighborOutcome(neighbor: Neighbor, code: Code): BidOutcome | undefined {
  const { message, status, answer } = neighbor;
  return answer && status === "success" && isBid(message, code)
    ? convertBidOutput(answer.bytes)
    : undefined;
}

/** A bid's rank in the auction's latest attested state. */
export interface Standing extends AuctionStatus {
  slot: bigint;
  isLeading: boolean;
  /** Whether the leader can no longer change. */
  isFinal: boolean;
}

/** `cascade` has the bid's messages. A deferred bid runs in the slot of a later one. */
export async function fetchStanding(
  client: Client,
  bid: HashedEntry,
  cascade: { result: ExecutionResult | null }[],
): Promise<Standing> {
  const status = await fetchAuctionStatus(client, bid.process);
  const isLeading = cascade.some(
    ({ result }) => result?.process === bid.process && result.slot === status.leader?.slot,
  );
  return { ...status, isLeading, isFinal: await isStatusFinal(client, bid.process, status) };
}

/** Returns what has become of a bid that took the lead, if `standing` is known. */
export function applyStanding(
  outcome: BidOutcome | undefined,
  standing: Standing | undefined,
): BidOutcome | undefined {
  if (outcome !== LEADING || !standing) return outcome;
  if (!standing.isLeading) return OVERTAKEN;
  return standing.isFinal ? WON : LEADING;
}

/** A report does not follow the auction, so with `isReport` it speaks of the time of its check. */
export function renderStanding(
  { phase, isLeading, isFinal, leader, slot }: Standing,
  isReport = false,
): HTMLElement {
  const [verb, leads] = isReport ? ["was", "led"] : ["is", "leads"];
  const caveat = {
    open: "",
    closing: " because its time had run out before the funds of every bid were checked",
    closed: isFinal ? "" : `, but its seller ${verb} not paid yet`,
  }[phase];
  const leading = isReport ? "leading when checked" : "still leading";
  const badge = isLeading
    ? renderBadge(isFinal ? "success" : "neutral", isFinal ? "won" : leading)
    : renderBadge("warning", phase === "closed" ? "lost" : "outbid since");
  const bid = leader
    ? `the bid of ${formatCount(leader.amount)} in slot ${formatCount(leader.slot)}`
    : "no bid";
  const state = `${phase}${caveat}, and ${bid} ${isFinal ? "has won" : leads}`;
  return createElement(
    "p",
    {},
    badge,
    ` At its latest slot${isReport ? " at the time of this check" : ""}, ${formatCount(slot)}, the auction ${verb} ${state}.`,
  );
}
