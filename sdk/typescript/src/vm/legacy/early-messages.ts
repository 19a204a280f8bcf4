/** The messages that reach a process before its spawn. */

import { ensure, ensureAtMost } from "../../errors.js";
import type { Body } from "../../protocol/body.js";
import { concatenateBytes, type Hex } from "../../protocol/bytes.js";
import { bytes, type Decoded, defineStruct, encode, Reader } from "../../protocol/codec.js";
import { hashObject, processIdCodec } from "../../protocol/hash.js";

const PAGE_TAG = "M".charCodeAt(0);
/** The encoded messages are split into objects of this size. Only the last may be shorter. */
const PAGE_BYTES = 64 << 10;
const MAX_MESSAGE_COUNT = 4096;
const MAX_BYTES = 8 << 20;
/** One sender may use one part in this many of both limits. */
const SENDER_SHARE_DIVISOR = 4;
/** The encoded sender and payload length. */
const HEADER_BYTES = 28;

const messageCodec = defineStruct({ sender: processIdCodec, payload: bytes });
type EarlyMessage = Decoded<typeof messageCodec>;

interface EarlyMessagesRecord {
  earlyPages: Hex[];
  hasFailedSpawn: boolean;
}

function hasCapacity(messages: EarlyMessage[], payload: Uint8Array, divisor: number): boolean {
  const byteCount = messages.reduce((sum, kept) => sum + HEADER_BYTES + kept.payload.length, 0);
  return (
    messages.length < MAX_MESSAGE_COUNT / divisor &&
    byteCount + HEADER_BYTES + payload.length <= MAX_BYTES / divisor
  );
}

export class EarlyMessages {
  hasFailedSpawn = false;
  readonly #messages: EarlyMessage[] = [];

  /** Restores an untrusted record. */
  static fromRecord(
    { earlyPages, hasFailedSpawn }: EarlyMessagesRecord,
    getObject: (hash: Hex) => Uint8Array,
  ): EarlyMessages {
    ensureAtMost("page count of the early messages", earlyPages.length, MAX_BYTES / PAGE_BYTES);
    const parts = earlyPages.map((hash, index) => {
      const object = getObject(hash);
      const part = object.subarray(1);
      const minLength = index === earlyPages.length - 1 ? 1 : PAGE_BYTES;
      ensure(
        object[0] === PAGE_TAG && part.length >= minLength && part.length <= PAGE_BYTES,
        "a page of early messages has an invalid tag or size",
      );
      return part;
    });
    const restored = Object.assign(new EarlyMessages(), { hasFailedSpawn });
    const reader = new Reader(concatenateBytes(parts));
    while (reader.remainingLength > 0) {
      const count = restored.#messages.push(messageCodec.read(reader));
      ensureAtMost("count of early messages", count, MAX_MESSAGE_COUNT);
    }
    return restored;
  }

  toRecord(): EarlyMessagesRecord {
    const encoded = concatenateBytes(
      this.#messages.map((message) => encode(messageCodec, message)),
    );
    const earlyPages: Hex[] = [];
    for (let offset = 0; offset < encoded.length; offset += PAGE_BYTES)
      earlyPages.push(
        hashObject(concatenateBytes([[PAGE_TAG], encoded.subarray(offset, offset + PAGE_BYTES)])),
      );
    return { earlyPages, hasFailedSpawn: this.hasFailedSpawn };
  }

  /** Keeps `body` if it is a plain message within the limits, and returns whether it did. */
  keepMessage(sender: Hex, { action, replyRequest, deferral, payload }: Body): boolean {
    if (this.hasFailedSpawn || action || replyRequest || deferral) return false;
    const sent = this.#messages.filter((message) => message.sender === sender);
    const isKept =
      hasCapacity(this.#messages, payload, 1) && hasCapacity(sent, payload, SENDER_SHARE_DIVISOR);
    if (isKept) this.#messages.push({ sender, payload });
    return isKept;
  }

  /** Removes all messages, and returns them in the order of their slots. */
  takeMessages(): EarlyMessage[] {
    return this.#messages.splice(0);
  }
}
