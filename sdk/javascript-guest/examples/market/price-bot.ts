// Keeps a moving price of the auctions that report to it, and publishes it to another bot.

import type { Context, Process } from "veract";
import {
  AuctionMessage,
  BotInit,
  BotMessage,
  BotStatus,
  EscrowMessage,
  StatusQuery,
} from "./messages.ts";

/** A new sample has a weight of one in this many. */
const SMOOTHING_DIVISOR = 8n;

/** Returns the next value of an exponential moving average that starts at its first sample. */
function addSample(average: bigint, sampleCount: bigint, sample: bigint): bigint {
  if (sampleCount === 0n) return sample;
  const rounding = sample > average ? SMOOTHING_DIVISOR - 1n : 1n - SMOOTHING_DIVISOR;
  return average + (sample - average + rounding) / SMOOTHING_DIVISOR;
}

export default class PriceBot implements Process {
  static interface = {
    init: BotInit,
    message: BotMessage,
    query: StatusQuery,
    answers: { Status: BotStatus },
  };

  subscriber = "";
  status = {
    moving_price: 0n,
    index: 0n,
    quote_count: 0n,
    price_update_count: 0n,
    index_update_count: 0n,
  };

  init(context: Context, payload: Uint8Array) {
    this.subscriber = BotInit.decode(payload).subscriber ?? context.process;
  }

  handleMessage(context: Context, payload: Uint8Array) {
    const sender = context.sender.requireProcess();
    const status = this.status;
    const { kind, value } = BotMessage.decode(payload);
    if (kind === "QuoteRequest") {
      status.quote_count++;
      const quote = { request_id: value.request_id, price: status.moving_price };
      context.sendMessage(sender, AuctionMessage.encode({ kind: "Quote", value: quote }));
    } else if (kind === "PriceUpdate") {
      status.moving_price = addSample(
        status.moving_price,
        status.price_update_count++,
        value.price,
      );
      const update = { moving_price: status.moving_price, escrow: value.escrow };
      context.sendMessage(
        this.subscriber,
        BotMessage.encode({ kind: "IndexUpdate", value: update }),
      );
    } else {
      status.index = addSample(status.index, status.index_update_count++, value.moving_price);
      context.sendMessage(
        value.escrow,
        EscrowMessage.encode({ kind: "Valuation", value: { index: status.index } }),
      );
    }
  }

  handleQuery(context: Context) {
    context.writeOutput(BotStatus.encode(this.status));
  }
}
