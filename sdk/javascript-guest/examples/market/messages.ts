// The payloads of the market. They have the bytes of `examples/messages`, which documents them.

import { deriveProcessId, type Infer, type ProcessId, type PublicKey, schema } from "veract";

const { bool, option, processId, struct, u16, u32, u64, u128, unit } = schema;

const MarketModules = struct({ auction: schema.moduleHash, escrow: schema.moduleHash });
const Account = struct({ shard: u16, opening_balance: u64 });
const Listing = struct({
  lot_number: u32,
  seller: processId,
  price_bot: processId,
  deadline_us: option(u64),
});
const PlacedBid = struct({ escrow: processId, amount: u64, slot: u64 });
export type Account = Infer<typeof Account>;
export type Listing = Infer<typeof Listing>;
export type PlacedBid = Infer<typeof PlacedBid>;

export const StatusQuery = schema.enum({ Status: unit });

export const AuctionInit = struct({ modules: MarketModules, listing: Listing });
export const AuctionQuery = schema.enum({ Status: unit, History: struct({ page_index: u32 }) });
export const AuctionMessage = schema.enum({
  Bid: struct({ amount: u64, account: Account }),
  Quote: struct({ request_id: u32, price: u64 }),
  Reserved: struct({ request_id: u32 }),
  Declined: struct({ request_id: u32 }),
  Released: struct({ request_id: u32 }),
});
export const AuctionStatus = struct({
  phase: schema.enum({ Open: unit, Closing: unit, Closed: unit }),
  leader: option(PlacedBid),
  last_quote: u64,
  bid_count: u64,
  funded_count: u64,
  accepted_count: u64,
  declined_count: u64,
  late_count: u64,
  pending_count: u32,
});

export const EscrowInit = struct({
  modules: MarketModules,
  owner: schema.publicKey,
  opening_balance: u64,
});
export const EscrowMessage = schema.enum({
  Reserve: struct({ request_id: u32, amount: u64, listing: Listing }),
  Release: struct({ request_id: u32, amount: u64 }),
  Capture: struct({ amount: u64 }),
  Credit: struct({ amount: u64, listing: Listing }),
  Valuation: struct({ index: u64 }),
  BidderNotice: struct({ leading: bool }),
  SellerNotice: struct({ price: u64 }),
  Refund: struct({ amount: u64, listing: Listing }),
});
export const EscrowStatus = struct({
  available: u128,
  held: u128,
  spent: u128,
  earned: u128,
  last_valuation: u64,
  last_lot_price: u64,
  reserve_count: u64,
  decline_count: u64,
  release_count: u64,
  valuation_count: u64,
  bidder_notice_count: u64,
  lead_count: u64,
  seller_notice_count: u64,
});

export const BotInit = struct({ subscriber: option(processId) });
export const BotMessage = schema.enum({
  QuoteRequest: struct({ request_id: u32 }),
  PriceUpdate: struct({ price: u64, escrow: processId }),
  IndexUpdate: struct({ moving_price: u64, escrow: processId }),
});
export const BotStatus = struct({
  moving_price: u64,
  index: u64,
  quote_count: u64,
  price_update_count: u64,
  index_update_count: u64,
});

/** The auctions and escrow agents that one operator key spawned with the same pair of modules. */
export interface Market {
  operator: PublicKey;
  modules: Infer<typeof MarketModules>;
}

/** A process id is a hash of these parameters, so deriving it proves which code a peer runs. */
export function deriveMarketId(
  market: Market,
  kind: "auction" | "escrow",
  shard: number,
  initPayload: Uint8Array,
): ProcessId {
  const module = market.modules[kind];
  return deriveProcessId({
    shard,
    creator: market.operator,
    nonce: 0,
    module,
    memoryPages: 4096,
    fuelPerMessage: 100_000_000,
    initPayload,
  });
}
