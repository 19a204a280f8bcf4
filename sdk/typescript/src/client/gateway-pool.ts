/** Retries and failover between gateways. */

import {
  InvalidInputError,
  NotFoundError,
  UnavailableError,
  VerificationError,
} from "../errors.js";
import { Gateway } from "./gateway.js";
import { OutageDiagnosis } from "./health.js";

const INITIAL_HEDGE_DELAY_MS = 2000;
/** Without a bound, four paused gateways in a row would use up the default timeout. */
const MAX_HEDGE_DELAY_MS = 4000;
/** A response whose chunks are further apart has stalled. */
const MAX_CHUNK_INTERVAL_MS = 1500;
/** In this last part of the timeout, a response that still trickles in delays no other attempt. */
const RESERVED_TIMEOUT_SHARE = 1 / 3;
const INITIAL_BACKOFF_MS = 50;
const MAX_BACKOFF_MS = 1000;
/** A refusal without proof ends a request only if a second gateway agrees. */
const REQUIRED_REFUSAL_COUNT = 2;
const COMPARED_GATEWAY_COUNT = 8;
const COMPARISON_TIMEOUT_MS = 3000;

export interface OperationOptions {
  /** Ends the operation with an `UnavailableError`. */
  signal?: AbortSignal | undefined;
  /** The response is a page that a retry cannot shrink, so its download extends the timeout. */
  isPage?: boolean;
}

type Attempt<T> = { url: string } & ({ value: T } | { error: unknown });

/** A gateway called the request invalid, and could not prove it. */
export class UnprovenRefusalError extends UnavailableError {}

/** Returns whether `error` is a gateway's failure, which another gateway may not repeat. */
export function isGatewayFailure(error: unknown): error is Error {
  return (
    isRefusal(error) || error instanceof VerificationError || error instanceof UnavailableError
  );
}

function isRefusal(error: unknown): boolean {
  return [InvalidInputError, NotFoundError, UnprovenRefusalError].some(
    (kind) => error instanceof kind,
  );
}

/** Returns the first result of `promises`, or undefined after `timeoutMs`. */
export async function raceWithTimeout<T>(
  promises: Iterable<Promise<T>>,
  timeoutMs: number,
): Promise<T | undefined> {
  let timer: ReturnType<typeof setTimeout> | undefined;
  const timeout = new Promise<undefined>(
    (resolve) => (timer = setTimeout(resolve, timeoutMs, undefined)),
  );
  return Promise.race([...promises, timeout]).finally(() => clearTimeout(timer));
}

export class GatewayPool {
  /** The gateway that answered last comes first. */
  #urls: string[];
  readonly #diagnosis = new OutageDiagnosis();
  /** Bounds the extension for a page, in timeouts. It doubles whenever it ends one, so any link suffices. */
  #pageExtensionFactor = 2;

  constructor(
    urls: readonly string[],
    readonly timeoutMs: number,
  ) {
    if (urls.length === 0 || !urls.every((url) => /^https?:\/\//.test(url) && URL.canParse(url))) {
      throw new InvalidInputError(
        `gatewayUrls must be one or more HTTP URLs, got [${urls.join(", ")}]`,
      );
    }
    this.#urls = [...new Set(urls)];
  }

  get gatewayCount(): number {
    return this.#urls.length;
  }

  /**
   * Runs the idempotent `operation` until it succeeds at some gateway.
   *
   * A slow attempt is not cancelled: the next gateway is tried beside it, after a delay that
   * doubles once. A paused gateway therefore costs one delay, and a slow operation still completes.
   */
  async runOperation<T>(
    operation: (gateway: Gateway) => Promise<T>,
    options: OperationOptions = {},
  ): Promise<T> {
    const controller = new AbortController();
    const abortAttempts = () => controller.abort();
    options.signal?.addEventListener("abort", abortAttempts);
    const gateways = new Map<string, Gateway>();
    const startAttempt = (url: string) => {
      const gateway = new Gateway(url, controller.signal);
      gateways.set(url, gateway);
      return operation(gateway).then(
        (value) => ({ url, value }),
        (error: unknown) => ({ url, error }),
      );
    };
    const isDownloading = () =>
      [...gateways.values()].some(
        ({ lastChunkTime }) => performance.now() - lastChunkTime < MAX_CHUNK_INTERVAL_MS,
      );
    const isUploading = () =>
      [...gateways.values()].some(({ uploadEndTime }) => performance.now() < uploadEndTime);
    const startDiagnosis = () => this.#diagnosis.startLookup(this.#urls, controller.signal);
    const diagnosisTimer = setTimeout(startDiagnosis, this.timeoutMs / 2);
    return this.#runAttempts(startAttempt, isDownloading, isUploading, options).finally(() => {
      options.signal?.removeEventListener("abort", abortAttempts);
      clearTimeout(diagnosisTimer);
      controller.abort();
    });
  }

  /** Returns the results of `operation` at those gateways besides `gateway` where it succeeds in time. */
  async askOthers<T>(gateway: Gateway, operation: (other: Gateway) => Promise<T>): Promise<T[]> {
    const signal = AbortSignal.timeout(
      Math.min(COMPARISON_TIMEOUT_MS, Math.ceil(this.timeoutMs / 2)),
    );
    const urls = this.#urls.filter((url) => url !== gateway.url).slice(0, COMPARED_GATEWAY_COUNT);
    const results = await Promise.allSettled(
      urls.map((url) => operation(new Gateway(url, signal))),
    );
    return results.flatMap((result) => (result.status === "fulfilled" ? [result.value] : []));
  }

  async #runAttempts<T>(
    startAttempt: (url: string) => Promise<Attempt<T>>,
    isDownloading: () => boolean,
    isUploading: () => boolean,
    { signal, isPage = false }: OperationOptions,
  ): Promise<T> {
    let deadline = performance.now() + this.timeoutMs;
    const extensionFactor = this.#pageExtensionFactor;
    const maxDeadline = isPage ? deadline + extensionFactor * this.timeoutMs : deadline;
    const idleUrls = [...this.#urls];
    const attempts = new Map<string, Promise<Attempt<T>>>();
    const failures = new Map<string, Error>();
    let backoffMs = INITIAL_BACKOFF_MS;
    while (performance.now() < deadline && !signal?.aborted) {
      const waitStartTime = performance.now();
      // A second transfer would share a slow link with the first.
      const hasSpareTime = deadline - performance.now() > this.timeoutMs * RESERVED_TIMEOUT_SHARE;
      const url = hasSpareTime && (isDownloading() || isUploading()) ? undefined : idleUrls.shift();
      if (url) attempts.set(url, startAttempt(url));
      const hedgeDelayMs = Math.min(
        INITIAL_HEDGE_DELAY_MS * 2 ** (attempts.size - 1),
        MAX_HEDGE_DELAY_MS,
      );
      const attempt = await raceWithTimeout(
        attempts.values(),
        Math.min(hedgeDelayMs, deadline - performance.now()),
      );
      if (isDownloading())
        deadline = Math.min(deadline + performance.now() - waitStartTime, maxDeadline);
      if (!attempt) continue;
      if ("value" in attempt) {
        this.#urls = [...new Set([attempt.url, ...this.#urls])];
        return attempt.value;
      }
      if (!isGatewayFailure(attempt.error)) throw attempt.error;
      attempts.delete(attempt.url);
      idleUrls.push(attempt.url);
      const isRepeatedFailure = failures.delete(attempt.url);
      failures.set(attempt.url, attempt.error);
      if (this.#isConclusive([...failures.values()])) throw attempt.error;
      if (isRepeatedFailure) {
        await raceWithTimeout([], Math.min(backoffMs, deadline - performance.now()));
        backoffMs = Math.min(backoffMs * 2, MAX_BACKOFF_MS);
      }
    }
    if (isPage && deadline === maxDeadline) this.#pageExtensionFactor = 2 * extensionFactor;
    const cause = [...failures.values()].at(-1);
    throw new UnavailableError(
      `no verified answer within ${this.timeoutMs} ms${cause ? `: ${cause.message}` : ""}${this.#diagnosis.describeOutage()}`,
      { cause },
    );
  }

  /** Moves `url` behind the other gateways. */
  demoteGateway(url: string): void {
    this.#urls = [...this.#urls.filter((other) => other !== url), url];
  }

  /** `failures` holds the last error of each gateway that has failed. */
  #isConclusive(failures: Error[]): boolean {
    const gatewayCount = this.#urls.length;
    return (
      failures.filter(isRefusal).length >= Math.min(REQUIRED_REFUSAL_COUNT, gatewayCount) ||
      failures.filter((error) => error instanceof VerificationError).length === gatewayCount
    );
  }
}
