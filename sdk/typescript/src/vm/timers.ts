/** The timers of a process: the default one of `set_timer`, and any number of started ones. */

import { ensure, ensureAtMost, ensureEqual } from "../errors.js";
import { MAX_ATTACHMENT_BYTES } from "../protocol/body.js";
import { EMPTY_BYTES, type Hex } from "../protocol/bytes.js";
import {
  bytes,
  decode,
  type Decoded,
  defineList,
  defineOption,
  defineStruct,
  encode,
  u64,
  u8,
} from "../protocol/codec.js";
import { hashCodec, hashObject } from "../protocol/hash.js";
import { MAX_TIMERS_PER_SLOT } from "../protocol/statements.js";
import type { TimerProgress } from "./legacy/timer-progress.js";

export const MAX_TIMER_COUNT = 1 << 18;
const MAX_TIMERS_PER_PAGE = 128;
const PAGE_TAG = "T".charCodeAt(0);
export const DEFAULT_SEQUENCE = 0n;
export const MAX_TIMESTAMP = 2n ** 64n - 1n;
const ALIAS_BYTES = 16;
const SEQUENCE_BOUND = 1n << 63n;

const pageCodec = defineStruct({
  tag: u8,
  timers: defineList(
    defineStruct({ wakeTime: u64, sequence: u64, payload: bytes }),
    MAX_TIMERS_PER_PAGE,
  ),
});
export const timersRecordCodec = defineStruct({
  defaultWakeTime: defineOption(u64),
  lastSequence: u64,
  pages: defineList(hashCodec),
});
type TimersRecord = Decoded<typeof timersRecordCodec>;

export interface TimerId {
  wakeTime: bigint;
  sequence: bigint;
}

type StartedTimer = TimerId & { payload: Uint8Array };
/** With a payload it starts the timer, and otherwise it cancels it. */
export type TimerOperation = TimerId & { payload?: Uint8Array };

/** The payload of an alias: the entry by which a postponed timeout keeps the id that the guest knows. */
export const aliasCodec = defineStruct({ originalWakeTime: u64, wakeTime: u64 });

export function getAliasId({ sequence }: TimerId): TimerId {
  return { wakeTime: MAX_TIMESTAMP, sequence };
}

function isBefore(first: TimerId, second: TimerId): boolean {
  return first.wakeTime === second.wakeTime
    ? first.sequence < second.sequence
    : first.wakeTime < second.wakeTime;
}

/** Returns the number of ascending `items` whose id is at most `id`. */
function countUpTo<T>(items: T[], id: TimerId, getId: (item: T) => TimerId): number {
  let [low, high] = [0, items.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (isBefore(id, getId(items[middle] as T))) high = middle;
    else low = middle + 1;
  }
  return low;
}

export class Timers {
  defaultWakeTime: bigint | null = null;
  /** The sequence number of the last timer that was started. */
  lastSequence = 0n;
  startedCount = 0;
  /** The slots in which timers have asked for past wake times, since the timers last kept up. */
  pastSlotCount = 0;
  /** Null unless the last legacy slot that fired timers left one due, or moved one. */
  progress: TimerProgress | null = null;
  /** In ascending order. No page is empty. */
  #pages: StartedTimer[][] = [];

  /** Restores the untrusted `record`. */
  static fromRecord(record: TimersRecord, getObject: (hash: Hex) => Uint8Array): Timers {
    const { defaultWakeTime, lastSequence } = record;
    const restored = Object.assign(new Timers(), { defaultWakeTime, lastSequence });
    ensure(lastSequence > 0n && lastSequence < SEQUENCE_BOUND, "invalid last timer sequence");
    let previous: TimerId | undefined;
    for (const hash of record.pages) {
      const { tag, timers } = decode(pageCodec, getObject(hash));
      ensureEqual("tag of a page of timers", tag, PAGE_TAG);
      ensure(timers.length > 0, "a page of timers is empty");
      for (const timer of timers) {
        ensure(!previous || isBefore(previous, timer), "timers are not strictly ascending");
        ensure(timer.sequence > 0n && timer.sequence <= lastSequence, "invalid timer sequence");
        ensureAtMost("timer payload size in bytes", timer.payload.length, MAX_ATTACHMENT_BYTES);
        previous = timer;
      }
      restored.#pages.push(timers);
      restored.startedCount += timers.length;
      // The last timer may have an alias.
      ensureAtMost("timer count", restored.startedCount, MAX_TIMER_COUNT + 1);
    }
    return restored;
  }

  /** Returns null until the first `start_timer`. */
  toRecord(): TimersRecord | null {
    const { defaultWakeTime, lastSequence } = this;
    const pages = this.#pages.map((timers) =>
      hashObject(encode(pageCodec, { tag: PAGE_TAG, timers })),
    );
    return lastSequence === 0n ? null : { defaultWakeTime, lastSequence, pages };
  }

  findEarliestWakeTime(): bigint | null {
    return this.#findFirstTimer()?.wakeTime ?? null;
  }

  /** Returns the first timer, if it is due at `time`. */
  findDueTimer(time: bigint): TimerId | undefined {
    const id = this.#findFirstTimer();
    return id && id.wakeTime <= time ? id : undefined;
  }

  /** Like {@link listDueTimers}, but includes timers that are set meanwhile. The caller takes each. */
  *iterateDueTimers(time: bigint): Generator<TimerId, void> {
    for (let count = 0; count < MAX_TIMERS_PER_SLOT; count++) {
      const id = this.findDueTimer(time);
      if (!id) return;
      yield id;
    }
  }

  #findFirstTimer(): TimerId | undefined {
    const started = this.#pages[0]?.[0];
    if (this.defaultWakeTime === null) return started;
    const id = { wakeTime: this.defaultWakeTime, sequence: DEFAULT_SEQUENCE };
    return started && isBefore(started, id) ? started : id;
  }

  /** Returns the timers that a slot at `time` may fire, in order. */
  listDueTimers(time: bigint): TimerId[] {
    const ids: TimerId[] = [];
    for (const page of this.#pages) {
      const due = page.filter(({ wakeTime }) => wakeTime <= time);
      if (ids.push(...due) >= MAX_TIMERS_PER_SLOT || due.length < page.length) break;
    }
    if (this.defaultWakeTime !== null && this.defaultWakeTime <= time) {
      const id = { wakeTime: this.defaultWakeTime, sequence: DEFAULT_SEQUENCE };
      ids.splice(
        countUpTo(ids, id, (other) => other),
        0,
        id,
      );
    }
    return ids.slice(0, MAX_TIMERS_PER_SLOT);
  }

  hasStartedTimer(id: TimerId): boolean {
    return this.#locateTimer(id).isFound;
  }

  /** Removes the timer `id`, and returns its payload if it was pending. */
  takeTimer(id: TimerId): Uint8Array | undefined {
    if (id.sequence === DEFAULT_SEQUENCE) {
      if (this.defaultWakeTime !== id.wakeTime) return undefined;
      this.defaultWakeTime = null;
      return EMPTY_BYTES;
    }
    const payload = this.#removeTimer(id);
    if (payload) this.#removeTimer(getAliasId(id));
    return payload;
  }

  findPostponedId(id: TimerId): TimerId | undefined {
    const { page, end, isFound } = this.#locateTimer(getAliasId(id));
    const payload = page[end - 1]?.payload;
    if (!isFound || payload?.length !== ALIAS_BYTES) return undefined;
    const { originalWakeTime, wakeTime } = decode(aliasCodec, payload);
    const isMatch = originalWakeTime === id.wakeTime && wakeTime !== MAX_TIMESTAMP;
    return isMatch ? { wakeTime, sequence: id.sequence } : undefined;
  }

  #removeTimer(id: TimerId): Uint8Array | undefined {
    const { pageIndex, page, end, isFound } = this.#locateTimer(id);
    if (!isFound) return undefined;
    const [timer] = page.splice(end - 1, 1);
    this.startedCount--;
    if (page.length === 0) this.#pages.splice(pageIndex, 1);
    else if (!this.#mergeWithNext(pageIndex)) this.#mergeWithNext(pageIndex - 1);
    return timer?.payload;
  }

  applyOperation({ payload, ...id }: TimerOperation): void {
    if (!payload) return void this.#removeTimer(id);
    const { pageIndex, page, end } = this.#locateTimer(id);
    page.splice(end, 0, { ...id, payload });
    this.#pages[pageIndex] = page;
    this.lastSequence = id.sequence;
    this.startedCount++;
    if (page.length > MAX_TIMERS_PER_PAGE)
      this.#pages.splice(pageIndex + 1, 0, page.splice(MAX_TIMERS_PER_PAGE / 2));
  }

  /** Finds the last page that starts at or before `id`, and the end of its timers up to `id`. */
  #locateTimer(id: TimerId) {
    const pageIndex = Math.max(0, countUpTo(this.#pages, id, (page) => page[0] ?? id) - 1);
    const page = this.#pages[pageIndex] ?? [];
    const end = countUpTo(page, id, (timer) => timer);
    const last = page[end - 1];
    return { pageIndex, page, end, isFound: last !== undefined && !isBefore(last, id) };
  }

  /** Returns whether the two pages exist and were small enough. */
  #mergeWithNext(pageIndex: number): boolean {
    const [page, next] = [this.#pages[pageIndex], this.#pages[pageIndex + 1]];
    if (!page || !next || page.length + next.length > MAX_TIMERS_PER_PAGE / 2) return false;
    this.#pages.splice(pageIndex, 2, [...page, ...next]);
    return true;
  }
}

/** The started timers as a transaction finds them. It repeats its answers when a rollback redoes it. */
export class TimerView {
  readonly lastSequence: bigint;
  readonly startedCount: number;
  #answers: Map<string, boolean> | undefined;
  #postponedIds: Map<string, TimerId | undefined> | undefined;

  constructor(private readonly timers: Timers) {
    this.lastSequence = timers.lastSequence;
    this.startedCount = timers.startedCount;
  }

  hasTimer(id: TimerId): boolean {
    const key = formatTimerId(id);
    const answer = this.#answers?.get(key) ?? this.timers.hasStartedTimer(id);
    (this.#answers ??= new Map()).set(key, answer);
    return answer;
  }

  findPostponedId(id: TimerId): TimerId | undefined {
    const key = formatTimerId(id);
    this.#postponedIds ??= new Map();
    if (!this.#postponedIds.has(key)) this.#postponedIds.set(key, this.timers.findPostponedId(id));
    return this.#postponedIds.get(key);
  }
}

export function formatTimerId({ wakeTime, sequence }: TimerId): string {
  return `${wakeTime}/${sequence}`;
}
