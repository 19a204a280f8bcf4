// Holds one participant's funds. Only an auction of the same market can create a hold or pay in, and
// an auction can release or capture only its own hold.

import { type Context, getShard, type Process, type ProcessId } from "veract";
import {
  AuctionInit,
  AuctionMessage,
  deriveMarketId,
  EscrowInit,
  EscrowMessage,
  EscrowStatus,
  type Listing,
  type Market,
  StatusQuery,
} from "./messages.ts";

export default class Escrow implements Process {
  static interface = {
    init: EscrowInit,
    message: EscrowMessage,
    query: StatusQuery,
    answers: { Status: EscrowStatus },
  };

  market!: Market;
  /** The amount held for each auction. Values are positive and sum to `status.held`. */
  holds = new Map<ProcessId, bigint>();
  status = {
    available: 0n,
    held: 0n,
    spent: 0n,
    earned: 0n,
    last_valuation: 0n,
    last_lot_price: 0n,
    reserve_count: 0n,
    decline_count: 0n,
    release_count: 0n,
    valuation_count: 0n,
    bidder_notice_count: 0n,
    lead_count: 0n,
    seller_notice_count: 0n,
  };

  init(context: Context, payload: Uint8Array) {
    const { modules, opening_balance } = EscrowInit.decode(payload);
    this.market = { operator: context.sender.requireKey(), modules };
    this.status.available = opening_balance;
  }

  handleMessage(context: Context, payload: Uint8Array) {
    const sender = context.sender.requireProcess();
    const status = this.status;
    const { kind, value } = EscrowMessage.decode(payload);
    switch (kind) {
      case "Reserve":
        // An existing hold shows that the sender has been authenticated before.
        if (!this.holds.has(sender)) this.authenticateAuction(sender, value.listing);
        context.sendMessage(
          sender,
          AuctionMessage.encode({ kind: this.reserveFunds(sender, value.amount), value }),
        );
        break;
      case "Release":
        this.reduceHold(sender, value.amount);
        status.available += value.amount;
        status.release_count++;
        context.sendMessage(sender, AuctionMessage.encode({ kind: "Released", value }));
        break;
      case "Capture":
        this.reduceHold(sender, value.amount);
        status.spent += value.amount;
        break;
      case "Credit":
      case "Refund":
        this.authenticateAuction(sender, value.listing);
        status.available += value.amount;
        if (kind === "Credit") status.earned += value.amount;
        else status.spent -= value.amount;
        break;
      case "Valuation":
        status.last_valuation = value.index;
        status.valuation_count++;
        break;
      case "BidderNotice":
        if (value.leading) status.lead_count++;
        status.bidder_notice_count++;
        break;
      case "SellerNotice":
        status.last_lot_price = value.price;
        status.seller_notice_count++;
    }
  }

  handleQuery(context: Context) {
    context.writeOutput(EscrowStatus.encode(this.status));
  }

  private authenticateAuction(sender: ProcessId, listing: Listing) {
    const initPayload = AuctionInit.encode({ modules: this.market.modules, listing });
    if (sender !== deriveMarketId(this.market, "auction", getShard(sender), initPayload)) {
      throw new Error(`sender ${sender} is not an authorised auction`);
    }
  }

  private reserveFunds(auction: ProcessId, amount: bigint): "Reserved" | "Declined" {
    if (amount > this.status.available) {
      this.status.decline_count++;
      return "Declined";
    }
    this.status.available -= amount;
    this.status.held += amount;
    this.status.reserve_count++;
    this.holds.set(auction, (this.holds.get(auction) ?? 0n) + amount);
    return "Reserved";
  }

  private reduceHold(auction: ProcessId, amount: bigint) {
    const hold = this.holds.get(auction);
    if (hold === undefined) throw new Error(`sender ${auction} has no hold at this escrow agent`);
    if (amount > hold) throw new Error(`amount ${amount} exceeds the sender's hold of ${hold}`);
    if (amount === hold) this.holds.delete(auction);
    else this.holds.set(auction, hold - amount);
    this.status.held -= amount;
  }
}
