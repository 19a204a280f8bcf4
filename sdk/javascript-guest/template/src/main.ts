// A tally. Anyone can add to it; its creator can transfer part of it, or schedule a reset.

import { type Context, decodeText, type Process, type Reply } from "veract";

function parseAmount(text: string): bigint {
  if (!/^\d+$/.test(text)) throw new Error(`amount must be a whole number, found "${text}"`);
  return BigInt(text);
}

/** The fields are the state. An upgrade keeps them exactly, or fails. */
export default class Tally implements Process {
  creator = "";
  total = 0n;

  init(context: Context) {
    this.creator = context.sender.id;
  }

  /** An uncaught error rolls back the slot, its messages included. */
  async handleMessage(context: Context, payload: Uint8Array) {
    const [command, argument = "", target = ""] = decodeText(payload).trim().split(/\s+/);
    if (command === "add") {
      this.total += parseAmount(argument);
      context.writeOutput(String(this.total));
    } else if (command === "transfer") {
      this.checkCreator(context);
      await this.transferAmount(context, parseAmount(argument), target);
    } else if (command === "reset-after") {
      this.checkCreator(context);
      context.setTimer({ timeoutUs: parseAmount(argument) * 1_000_000n });
    } else {
      throw new Error("expected `add AMOUNT`, `transfer AMOUNT PROCESS` or `reset-after SECONDS`");
    }
  }

  handleTimer() {
    this.total = 0n;
  }

  /** Gets the reply to a transfer whose `await` an upgrade has abandoned. */
  handleReply(_context: Context, { failure, attachment }: Reply) {
    if (failure) this.total += BigInt(decodeText(attachment));
  }

  handleQuery(context: Context) {
    context.writeOutput(String(this.total));
  }

  private checkCreator(context: Context) {
    if (context.sender.id !== this.creator) throw new Error("only the creator can do that");
  }

  private async transferAmount(context: Context, amount: bigint, target: string) {
    if (amount > this.total) throw new Error(`amount ${amount} exceeds total ${this.total}`);
    const reply = context.request(target, `add ${amount}`, { attachment: String(amount) });
    // Other messages run before the reply arrives, so the amount leaves the total first.
    this.total -= amount;
    context.writeOutput(String(this.total));
    try {
      await reply;
    } catch {
      this.total += amount;
      context.writeOutput("refunded");
    }
  }
}
