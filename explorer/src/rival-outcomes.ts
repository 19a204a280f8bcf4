/** The outcomes of rival bids that the slots of their auction do not decide. */

import { type Client, type Evidence, hasFailed, type Hex, type Neighbor } from "@veract/sdk";
import { type BidOutcome, isBid } from "./bid.js";
import { findBidOutcome } from "./cascade.js";
import type { Code } from "./code.js";

/** By message id. */
export type RivalOutcomes = Map<Hex, BidOutcome | undefined>;

/** Adds the decided ones to `outcomes`. A bid may fail in another process, or get its answer in a far slot. */
export async function loadRivalOutcomes(
  client: Client,
  { entry: { process }, neighbors }: Evidence,
  code: Code,
  outcomes: RivalOutcomes,
): Promise<void> {
  const loadOutcome = async (bid: Neighbor) => {
    const isDecided = bid.answer !== null || hasFailed(bid) || outcomes.has(bid.messageId);
    if (isDecided || !bid.status || !bid.module || !isBid(bid.message, code)) return;
    const { messages, isSettled } = await client.readCascade(bid.messageId, {
      process,
      skipMarks: true,
    });
    const outcome = findBidOutcome(
      messages.map((step) => ({ ...step, code, entry: step.parent ? undefined : bid })),
    );
    if (outcome || isSettled) outcomes.set(bid.messageId, outcome);
  };
  await Promise.allSettled(neighbors.map(loadOutcome));
}
