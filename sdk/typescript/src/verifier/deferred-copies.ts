/**
 * Gives a deferred copy the verdict of the message that it repeats. A copy is a true message of its process to
 * itself, but the guest handles it as the original.
 */

import type { Hex } from "../protocol/bytes.js";
import { hashObject } from "../protocol/hash.js";
import { getCascadeId, type HashedEntry } from "../protocol/message.js";
import { decodeFiller } from "../vm/arrival-queue.js";

interface DeferredCopy {
  slot: bigint;
  messageId: Hex;
  cascade: Hex;
  copiedSlot: bigint;
  content: string;
}

function formatContent(sender: Hex, payload: Uint8Array): string {
  return `${sender}/${hashObject(payload)}`;
}

export class DeferredCopies {
  readonly #copies: DeferredCopy[] = [];
  /** In the logs of VM version 5, a spawn's slot sends copies of the messages that preceded it. */
  readonly #spawnSlots = new Set<bigint>();
  /** The slots of those messages, by sender and payload. */
  readonly #keptSlots = new Map<string, bigint[]>();

  /** Records `entry` if it is a copy or a spawn. Returns the earlier slot that it repeats. */
  addEntry(entry: HashedEntry): bigint | undefined {
    const { slot, messageId, message } = entry;
    if (message.kind !== "timer" && message.body.spawn) this.#spawnSlots.add(slot);
    if (message.kind !== "delivery" || !message.body.deferral || decodeFiller(message.body))
      return undefined;
    const copiedSlot = message.sourceSlot;
    if (copiedSlot < 1n || copiedSlot >= slot) return undefined;
    const content = formatContent(message.body.deferral.sender, message.body.payload);
    this.#copies.push({ slot, messageId, cascade: getCascadeId(entry), copiedSlot, content });
    return this.#spawnSlots.has(copiedSlot) ? undefined : copiedSlot;
  }

  /** Returns the slot of the last spawn that has sent copies, or 0. */
  findReleasingSpawn(): bigint {
    const slots = this.#copies.map(({ copiedSlot }) => copiedSlot);
    return slots.reduce(
      (last, slot) => (slot > last && this.#spawnSlots.has(slot) ? slot : last),
      0n,
    );
  }

  /** Records an entry that precedes a spawn, if the process may have kept its message. */
  addEarlyEntry({ slot, message }: HashedEntry): void {
    if (message.kind !== "delivery") return;
    const { spawn, action, replyRequest, deferral, payload } = message.body;
    if (spawn ?? action ?? replyRequest ?? deferral) return;
    const content = formatContent(message.source, payload);
    if (!this.#keptSlots.has(content)) this.#keptSlots.set(content, []);
    this.#keptSlots.get(content)?.push(slot);
  }

  /** Returns the `refuted` messages and the `undecided` slots, each with their copies. */
  extendVerdicts<Refuted extends { slot: bigint; originalSlot?: bigint }>(
    refuted: Refuted[],
    undecided: bigint[],
  ): [Refuted[], bigint[]] {
    const messages = new Map(refuted.map((message) => [message.slot, message]));
    const slots = new Set(undecided);
    const copies = this.#copies.toSorted((first, second) => Number(first.slot - second.slot));
    for (const { copiedSlot, content, ...copy } of copies) {
      const isKept = this.#spawnSlots.has(copiedSlot);
      const copiedSlots = isKept ? (this.#keptSlots.get(content) ?? []) : [copiedSlot];
      const copied = messages.get(copiedSlots[0] ?? 0n);
      if (copied && copiedSlots.every((slot) => messages.has(slot))) {
        const originalSlot = copied.originalSlot ?? copied.slot;
        messages.set(copy.slot, { ...copied, ...copy, originalSlot });
      } else if (copiedSlots.some((slot) => slots.has(slot) || messages.has(slot))) {
        slots.add(copy.slot);
      }
    }
    return [[...messages.values()], [...slots].filter((slot) => !messages.has(slot))];
  }
}
