/**
 * Gives a deferred copy the verdict of the message that it repeats. A copy is a true message of its process to
 * itself, but the guest handles it as the original.
 */

import type { Hex } from "../protocol/bytes.js";
import { getCascadeId, type HashedEntry } from "../protocol/message.js";
import { decodeFiller } from "../vm/arrival-queue.js";

interface DeferredCopy {
  slot: bigint;
  messageId: Hex;
  cascade: Hex;
  copiedSlot: bigint;
}

export class DeferredCopies {
  readonly #copies: DeferredCopy[] = [];
  /** In the logs of VM version 5, a spawn's slot sends copies of the messages that preceded it. */
  readonly #spawnSlots = new Set<bigint>();

  /** Records `entry` if it is a copy or a spawn. Returns the earlier slot that it repeats. */
  addEntry(entry: HashedEntry): bigint | undefined {
    const { slot, messageId, message } = entry;
    if (message.kind !== "timer" && message.body.spawn) this.#spawnSlots.add(slot);
    if (message.kind !== "delivery" || !message.body.deferral || decodeFiller(message.body))
      return undefined;
    const copiedSlot = message.sourceSlot;
    if (copiedSlot < 1n || copiedSlot >= slot || this.#spawnSlots.has(copiedSlot)) return undefined;
    this.#copies.push({ slot, messageId, cascade: getCascadeId(entry), copiedSlot });
    return copiedSlot;
  }

  /** Returns the `refuted` messages and the `undecided` slots, each with their copies. */
  extendVerdicts<Refuted extends { slot: bigint; originalSlot?: bigint }>(
    refuted: Refuted[],
    undecided: bigint[],
  ): [Refuted[], bigint[]] {
    const messages = new Map(refuted.map((message) => [message.slot, message]));
    const slots = new Set(undecided);
    const copies = this.#copies.toSorted((first, second) => Number(first.slot - second.slot));
    for (const { copiedSlot, ...copy } of copies) {
      if (this.#spawnSlots.has(copiedSlot)) continue;
      const copied = messages.get(copiedSlot);
      const originalSlot = copied?.originalSlot ?? copiedSlot;
      if (copied) messages.set(copy.slot, { ...copied, ...copy, originalSlot });
      else if (slots.has(copiedSlot)) slots.add(copy.slot);
    }
    return [[...messages.values()], [...slots].filter((slot) => !messages.has(slot))];
  }
}
