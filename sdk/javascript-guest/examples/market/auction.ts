// An ascending auction. The highest funded bid leads, and the lower slot wins a tie. It sends the same
// messages as `examples/auction`, so it tracks each bid's stage instead of awaiting requests.

import { type Context, type Infer, type Process, type ProcessId, schema } from "veract";
import {
  type Account,
  AuctionInit,
  AuctionMessage,
  AuctionQuery,
  AuctionStatus,
  BotMessage,
  deriveMarketId,
  EscrowInit,
  EscrowMessage,
  type Listing,
  type Market,
  type PlacedBid,
} from "./messages.ts";

/** How long a closed auction waits for bids in flight before it pays the seller. */
const CLOSE_TIMEOUT_US = 600_000_000;
const HISTORY_PAGE_LENGTH = 1024;

type Stage = "Quote" | "Reserve" | "Release";

/** A bid in flight, and the only reply that may advance it. */
interface PendingBid {
  bid: PlacedBid;
  stage: Stage;
  expectedSender: ProcessId;
}

function sendToEscrow(context: Context, escrow: ProcessId, message: Infer<typeof EscrowMessage>) {
  context.sendMessage(escrow, EscrowMessage.encode(message));
}

export default class Auction implements Process {
  static interface = {
    init: AuctionInit,
    message: AuctionMessage,
    query: AuctionQuery,
    answers: { Status: AuctionStatus },
  };

  market!: Market;
  listing!: Listing;
  phase: "Open" | "Closing" | "Closed" = "Open";
  leader: PlacedBid | null = null;
  status = {
    last_quote: 0n,
    bid_count: 0n,
    funded_count: 0n,
    accepted_count: 0n,
    declined_count: 0n,
    late_count: 0n,
  };
  pendingBids = new Map<number, PendingBid>();
  /** The amounts of all bids in slot order, in pages, so that an append never copies many. */
  history: bigint[][] = [[]];

  init(context: Context, payload: Uint8Array) {
    const { modules, listing } = AuctionInit.decode(payload);
    this.market = { operator: context.sender.requireKey(), modules };
    this.listing = listing;
    if (listing.deadline_us !== null) context.setTimer({ deadlineUs: listing.deadline_us });
  }

  handleMessage(context: Context, payload: Uint8Array) {
    const { kind, value } = AuctionMessage.decode(payload);
    switch (kind) {
      case "Bid": {
        this.handleBid(context, value.amount, value.account);
        return;
      }
      case "Quote": {
        this.handleQuote(context, value.request_id, value.price);
        return;
      }
      case "Reserved": {
        this.handleReserved(context, value.request_id);
        return;
      }
      case "Declined":
        this.matchReply(context, value.request_id, "Reserve");
        this.status.declined_count++;
        context.writeOutput("unfunded");
        {
          this.completeBid(context, value.request_id);
          return;
        }
      case "Released": {
        const { escrow } = this.matchReply(context, value.request_id, "Release").bid;
        const update = { price: this.leader?.amount ?? 0n, escrow };
        context.sendMessage(
          this.listing.price_bot,
          BotMessage.encode({ kind: "PriceUpdate", value: update }),
        );
        this.completeBid(context, value.request_id);
        return;
      }
    }
  }

  handleTimer(context: Context) {
    if (this.phase !== "Open" || this.pendingBids.size === 0) {
      this.paySeller(context);
      return;
    }
    this.phase = "Closing";
    context.setTimer({ timeoutUs: CLOSE_TIMEOUT_US });
  }

  /** Only the seller's `Credit` requests a reply, and only if it fails. */
  handleReply(context: Context) {
    if (!this.leader) return;
    sendToEscrow(context, this.leader.escrow, {
      kind: "Refund",
      value: { amount: this.leader.amount, listing: this.listing },
    });
    this.leader = null;
    context.writeOutput("refunded");
  }

  handleQuery(context: Context, payload: Uint8Array) {
    const { kind, value } = AuctionQuery.decode(payload);
    if (kind === "History") {
      for (const amount of this.history[value.page_index] ?? [])
        context.writeOutput(schema.u64.encode(amount));
    } else {
      const status = {
        ...this.status,
        phase: { kind: this.phase },
        leader: this.leader,
        pending_count: this.pendingBids.size,
      };
      context.writeOutput(AuctionStatus.encode(status));
    }
  }

  private handleBid(context: Context, amount: bigint, { shard, opening_balance }: Account) {
    const owner = context.sender.requireKey();
    if (amount === 0n) throw new Error("bid amount must be at least 1");
    if (this.phase !== "Open") {
      this.status.late_count++;
      context.writeOutput("closed");
      return;
    }
    // Deriving the id from the signer's key is what ties the funds to the owner's authority.
    const initPayload = EscrowInit.encode({ modules: this.market.modules, owner, opening_balance });
    const bid = {
      escrow: deriveMarketId(this.market, "escrow", shard, initPayload),
      amount,
      slot: BigInt(context.slot),
    };
    const request_id = Number(this.status.bid_count++) >>> 0;
    this.pendingBids.set(request_id, {
      bid,
      stage: "Quote",
      expectedSender: this.listing.price_bot,
    });
    if (this.history[this.history.length - 1].push(amount) === HISTORY_PAGE_LENGTH)
      this.history.push([]);
    context.sendMessage(
      this.listing.price_bot,
      BotMessage.encode({ kind: "QuoteRequest", value: { request_id } }),
    );
  }

  private handleQuote(context: Context, request_id: number, price: bigint) {
    const pending = this.matchReply(context, request_id, "Quote");
    const { escrow, amount } = pending.bid;
    this.status.last_quote = price;
    pending.stage = "Reserve";
    pending.expectedSender = escrow;
    sendToEscrow(context, escrow, {
      kind: "Reserve",
      value: { request_id, amount, listing: this.listing },
    });
  }

  private handleReserved(context: Context, request_id: number) {
    const pending = this.matchReply(context, request_id, "Reserve");
    const bid = pending.bid;
    const leader = this.leader;
    const leading =
      this.phase !== "Closed" &&
      (!leader ||
        bid.amount > leader.amount ||
        (bid.amount === leader.amount && bid.slot < leader.slot));
    // The first leader displaces nobody. It releases 0, so all bids take the same path.
    const loser = leading ? (leader ?? { escrow: bid.escrow, amount: 0n }) : bid;
    if (leading) {
      this.leader = bid;
      this.status.accepted_count++;
    }
    this.status.funded_count++;
    pending.stage = "Release";
    pending.expectedSender = loser.escrow;
    sendToEscrow(context, loser.escrow, {
      kind: "Release",
      value: { request_id, amount: loser.amount },
    });
    sendToEscrow(context, bid.escrow, { kind: "BidderNotice", value: { leading } });
    sendToEscrow(context, this.listing.seller, {
      kind: "SellerNotice",
      value: { price: this.leader?.amount ?? 0n },
    });
    context.writeOutput(leading ? "leading" : "outbid");
  }

  /** Returns the bid that awaits a `stage` reply from the current sender. */
  private matchReply(context: Context, requestId: number, stage: Stage): PendingBid {
    const sender = context.sender.requireProcess();
    const pending = this.pendingBids.get(requestId);
    if (pending?.stage === stage && pending.expectedSender === sender) return pending;
    throw new Error(`request ${requestId} expects no ${stage} reply from sender ${sender}`);
  }

  private completeBid(context: Context, requestId: number) {
    this.pendingBids.delete(requestId);
    if (this.phase === "Closing" && this.pendingBids.size === 0) {
      context.clearTimer();
      this.paySeller(context);
    }
  }

  /** Runs once. If the seller's agent is missing or refuses the credit, `handleReply` refunds the winner. */
  private paySeller(context: Context) {
    this.phase = "Closed";
    if (!this.leader) return;
    const { escrow, amount } = this.leader;
    sendToEscrow(context, escrow, { kind: "Capture", value: { amount } });
    sendToEscrow(context, this.listing.seller, {
      kind: "Credit",
      value: { amount, listing: this.listing },
    });
    context.requestFailureReply();
  }
}
