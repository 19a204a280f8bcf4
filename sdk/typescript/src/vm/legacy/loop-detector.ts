/** Detects a loop that polls, by setting timers for the current time, within one slot. */

import { DEFAULT_SEQUENCE } from "../timers.js";

/** A chain with fewer generations is no loop, whatever it sends. */
const MIN_GENERATION_COUNT = 16;
const MIN_MESSAGE_COUNT = 512;
const MIN_SENT_BYTES = 128 << 10;

/** Measures a slot's consecutive calls of repeated timers for its own time. */
export class LoopDetector {
  #generationCount = 0;
  /** The last timer's sequence number at the start of the current generation. */
  #generationSequence = 0n;
  #messageCount = 0;
  #sentBytes = 0;

  hasLoop(): boolean {
    return (
      this.#generationCount >= MIN_GENERATION_COUNT &&
      (this.#messageCount >= MIN_MESSAGE_COUNT || this.#sentBytes >= MIN_SENT_BYTES)
    );
  }

  /** Records the call of the timer with `sequence`, before which the last timer had `lastSequence`. */
  recordCall(
    sequence: bigint,
    lastSequence: bigint,
    messageCount: number,
    sentBytes: number,
  ): void {
    if (sequence === DEFAULT_SEQUENCE || sequence > this.#generationSequence) {
      this.#generationCount++;
      this.#generationSequence = lastSequence;
    }
    this.#messageCount += messageCount;
    this.#sentBytes += sentBytes;
  }
}
