/** Set-up and bids for the example market. Its guests read payloads in the postcard encoding. */

import type { Client } from "./client/client.js";
import { InvalidInputError } from "./errors.js";
import { readVarint } from "./interface/scalars.js";
import { type OptionSchema, parseOptions } from "./options.js";
import { concatenateBytes, decodeHex, type Hex } from "./protocol/bytes.js";
import { Reader } from "./protocol/codec.js";
import type { Signer } from "./protocol/keys.js";
import { getShard } from "./protocol/message.js";

/** The guests derive each other's ids, which cover these values. */
const SPAWN_OPTIONS = { nonce: 0n, memoryPages: 4096, fuelPerMessage: 100_000_000n };
const BID_TAG = 0;

/** The message variants of each module, in tag order. */
const MESSAGE_NAMES: Partial<Record<string, string[]>> = {
  auction: ["Bid", "Quote", "Reserved", "Declined", "Released"],
  escrow: [
    "Reserve",
    "Release",
    "Capture",
    "Credit",
    "Valuation",
    "BidderNotice",
    "SellerNotice",
    "Refund",
  ],
  "price-bot": ["QuoteRequest", "PriceUpdate", "IndexUpdate"],
};

export type MarketModule = "auction" | "escrow" | "price-bot";

export interface Escrow {
  process: Hex;
  openingBalance: bigint;
}

export interface Listing {
  lotNumber: number;
  /** The escrow agent that is paid at the close. */
  seller: Hex;
  priceBot: Hex;
  /** In microseconds since the Unix epoch. */
  deadline?: bigint;
}

const LISTING_OPTIONS: OptionSchema<Listing> = {
  lotNumber: "a number or a bigint",
  seller: "a string",
  priceBot: "a string",
  deadline: "a number or a bigint",
};

type Field = Hex | number | bigint;

function encodeVarint(value: bigint): number[] {
  if (BigInt.asUintN(64, value) !== value) throw new InvalidInputError(`${value} is not a Uint64`);
  return value < 0x80n
    ? [Number(value)]
    : [Number(value & 0x7fn) | 0x80, ...encodeVarint(value >> 7n)];
}

/** No field is wider than a `u64`. The bytes of any other number would mean another one. */
function validateInteger(value: number | bigint): bigint {
  const isExact = typeof value === "bigint" || Number.isSafeInteger(value);
  if (isExact && BigInt.asUintN(64, BigInt(value)) === BigInt(value)) return BigInt(value);
  throw new InvalidInputError(`${value} is not an integer from 0 to 2^64 - 1`);
}

function encodeFields(fields: Field[]): Uint8Array {
  return concatenateBytes(
    fields.map((field) =>
      typeof field === "string" ? decodeHex(field) : encodeVarint(validateInteger(field)),
    ),
  );
}

function listOptionFields(value: Field | undefined): Field[] {
  return value === undefined ? [0] : [1, value];
}

/** Encodes a bid that `escrow` funds. The escrow agent's owner signs it. */
export function encodeBid(escrow: Escrow, amount: bigint): Uint8Array {
  return encodeFields([
    BID_TAG,
    validateInteger(amount),
    getShard(escrow.process),
    escrow.openingBalance,
  ]);
}

/** Returns the name that `payload` has as a message to the market module `moduleName`. */
export function getMessageName(moduleName: string, payload: Uint8Array): string | undefined {
  try {
    // The guests also accept a tag that has more bytes than it needs.
    return MESSAGE_NAMES[moduleName]?.[Number(readVarint(new Reader(payload), 32, "u32"))];
  } catch {
    return undefined;
  }
}

/** Spawns the processes of one operator's market. */
export class Market {
  private constructor(
    private readonly client: Client,
    private readonly operator: Signer,
    private readonly modules: Record<MarketModule, Hex>,
  ) {}

  /** Uploads the modules. The package ships them as `@veract/sdk/modules/NAME.wasm`. */
  static async create(
    client: Client,
    operator: Signer,
    readModule: (name: MarketModule) => Promise<Uint8Array>,
  ): Promise<Market> {
    const uploadModule = async (name: MarketModule) =>
      client.uploadModule(await readModule(name), operator);
    return new Market(client, operator, {
      auction: await uploadModule("auction"),
      escrow: await uploadModule("escrow"),
      "price-bot": await uploadModule("price-bot"),
    });
  }

  /** Spawns the escrow agent of the public key `owner`. */
  async spawnEscrow(owner: Hex, openingBalance: bigint): Promise<Escrow> {
    const { auction, escrow } = this.modules;
    return {
      process: await this.#spawnProcess(escrow, [auction, escrow, owner, openingBalance]),
      openingBalance,
    };
  }

  /** Spawns a price bot that publishes to `subscriber`, or else to itself. */
  spawnPriceBot(subscriber?: Hex): Promise<Hex> {
    return this.#spawnProcess(this.modules["price-bot"], listOptionFields(subscriber), {
      nonce: undefined,
    });
  }

  async spawnAuction(listing: Listing): Promise<Hex> {
    const { lotNumber, seller, priceBot, deadline } = parseOptions(listing, LISTING_OPTIONS);
    const { auction, escrow } = this.modules;
    return this.#spawnProcess(auction, [
      auction,
      escrow,
      lotNumber,
      seller,
      priceBot,
      ...listOptionFields(deadline),
    ]);
  }

  async #spawnProcess(
    module: Hex,
    fields: Field[],
    overrides: { nonce?: bigint } = {},
  ): Promise<Hex> {
    const options = { ...SPAWN_OPTIONS, ...overrides, payload: encodeFields(fields) };
    const { process, outcome } = await this.client.spawnProcess(this.operator, module, options);
    if (outcome.status !== "success")
      throw new InvalidInputError(`the init call of ${process} ended with ${outcome.status}`);
    return process;
  }
}
