/** HTTP requests to one untrusted gateway. */

import {
  describeError,
  ensure,
  ensureAtMost,
  InvalidInputError,
  NotFoundError,
  UnavailableError,
} from "../errors.js";
import type { OptionSchema } from "../options.js";
import { concatenateBytes, decodeBase64 } from "../protocol/bytes.js";
import { type Codec, decode } from "../protocol/codec.js";
import { parseJson } from "./json.js";

const MAX_RESPONSE_BYTES = 128 << 20;
/**
 * A gateway returns at most 48 MiB of signed results. Their base64 has 64 MiB, the JSON of the
 * smallest events up to 5.5 times their size, and 100,000 messages add under 100 MiB.
 */
export const MAX_CASCADE_JSON_BYTES = 448 << 20;
/** In bytes per millisecond. A gateway refuses a request body that is slower than 32 KiB/s. */
const MIN_UPLOAD_RATE = 32.768;
/** A smaller body is transmitted within the first hedge delay. */
const MIN_PROBED_BODY_BYTES = 64 << 10;
/** The head of the process with the zero id, which a gateway has to read from a storage node. */
const PROBE_PATH = `processes/${"0".repeat(48)}`;
const MAX_ERROR_CHARACTERS = 500;
/** Client errors that a proxy reports for a transient condition. */
const RETRYABLE_STATUSES = [408, 429];

export interface GatewayRequest {
  /** Relative to `/v1/`. */
  path: string;
  query?: Record<string, string | number | bigint | boolean | undefined>;
  /** Makes the request a POST of these bytes, or of this value in JSON. */
  body?: Uint8Array | Record<string, unknown>;
  /** The size limit of a JSON response, if it differs from the default. */
  maxJsonBytes?: number;
}

export const REQUEST_OPTIONS: OptionSchema<GatewayRequest> = {
  path: "a string",
  query: "an object",
  body: "an object or a Uint8Array",
  maxJsonBytes: "a positive number",
};

export function getField(json: unknown, name: string): unknown {
  return typeof json === "object" && json !== null
    ? (json as Record<string, unknown>)[name]
    : undefined;
}

/** Returns NaN for any other JSON value than a number. */
export function readNumber(json: unknown): number {
  return typeof json === "number" ? json : NaN;
}

/** Decodes the base64 field `name` of a response. */
export function decodeField<T>(codec: Codec<T>, json: unknown, name = "proof"): T {
  const field = getField(json, name);
  ensure(typeof field === "string", `the response has no field ${name}`);
  return decode(codec, decodeBase64(field));
}

/** Returns the start of a gateway's text, safe for terminals. Any other JSON value is empty. */
export function readText(json: unknown, maxLength: number): string {
  return typeof json === "string" ? json.slice(0, maxLength).replace(/\p{C}/gu, "?") : "";
}

export function convertErrorBody(body: unknown): Error {
  const message = readText(getField(body, "error"), MAX_ERROR_CHARACTERS);
  const kind = getField(body, "kind");
  if (kind === "not_found") return new NotFoundError(message);
  return kind === "invalid_input" ? new InvalidInputError(message) : new UnavailableError(message);
}

/** A gateway for the duration of one attempt, which `signal` ends. */
export class Gateway {
  /** The bytes of all response bodies so far. */
  receivedByteCount = 0;
  hasOpenedStream = false;
  /** The time of the last chunk of a response that has not ended yet. */
  lastChunkTime = -Infinity;
  /** Until when the body of an unanswered request may be in transmission. `fetch` reports no progress. */
  uploadEndTime = -Infinity;

  constructor(
    readonly url: string,
    private readonly signal: AbortSignal,
  ) {}

  async fetchBytes(request: GatewayRequest, maxBytes = MAX_RESPONSE_BYTES): Promise<Uint8Array> {
    return this.#readBody(await this.#sendRequest(request), maxBytes);
  }

  /** See {@link parseJson} for `dropsLargeFields`. */
  async fetchJson(request: GatewayRequest, dropsLargeFields = false): Promise<unknown> {
    return this.#readJson(await this.#sendRequest(request), request.maxJsonBytes, dropsLargeFields);
  }

  /** Yields the JSON of each server-sent event, and undefined for each keep-alive comment. */
  async *streamEvents(request: GatewayRequest): AsyncGenerator<unknown, void> {
    const decoder = new TextDecoder();
    let partialLine = "";
    const response = await this.#sendRequest(request);
    this.hasOpenedStream = true;
    for await (const chunk of this.#readChunks(response)) {
      const lines = decoder.decode(chunk, { stream: true }).split("\n");
      lines[0] = partialLine + (lines[0] ?? "");
      partialLine = lines.pop() ?? "";
      ensureAtMost("event size in bytes", partialLine.length, MAX_RESPONSE_BYTES);
      for (const line of lines) {
        if (line.startsWith("data:")) yield parseJson(line.slice("data:".length));
        else if (line.startsWith(":")) yield undefined;
      }
    }
  }

  async #sendRequest({ path, query = {}, body }: GatewayRequest): Promise<Response> {
    const url = new URL(`${this.url.replace(/\/$/, "")}/v1/${path}`);
    for (const [name, value] of Object.entries(query)) {
      if (value !== undefined) url.searchParams.set(name, String(value));
    }
    const isBinary = body instanceof Uint8Array;
    const post = body && {
      method: "POST",
      headers: { "content-type": isBinary ? "application/octet-stream" : "application/json" },
      body: isBinary ? new Uint8Array(body) : JSON.stringify(body),
    };
    let isAnswered = false;
    if (post && post.body.length >= MIN_PROBED_BODY_BYTES) {
      // Only a gateway that reaches storage gets the transmission time. The probe precedes the body on the link.
      const endTime = performance.now() + post.body.length / MIN_UPLOAD_RATE;
      const options = { method: "HEAD", signal: this.signal, redirect: "error" } as const;
      fetch(`${this.url.replace(/\/$/, "")}/v1/${PROBE_PATH}`, options).then(
        ({ status }) => {
          if (!isAnswered && status < 500) this.uploadEndTime = endTime;
        },
        () => undefined,
      );
    }
    // A gateway must not direct the client to other hosts.
    const response = await fetch(url, { ...post, signal: this.signal, redirect: "error" })
      .catch(this.#throwUnavailable)
      .finally(() => ([isAnswered, this.uploadEndTime] = [true, -Infinity]));
    if (response.ok) return response;
    if (
      response.headers.get("content-type") === "application/json" &&
      !RETRYABLE_STATUSES.includes(response.status)
    ) {
      throw convertErrorBody(await this.#readJson(response));
    }
    await response.body?.cancel();
    return this.#throwUnavailable(`HTTP status ${response.status}`);
  }

  async *#readChunks(response: Response): AsyncGenerator<Uint8Array> {
    const reader = response.body?.getReader();
    if (!reader) return;
    // Node's `fetch` stops following the signal once its request is garbage-collected.
    const cancelReader = () => void reader.cancel().catch(() => undefined);
    this.signal.addEventListener("abort", cancelReader);
    if (this.signal.aborted) cancelReader();
    try {
      for (;;) {
        const { done, value } = await reader.read().catch(this.#throwUnavailable);
        if (this.signal.aborted) this.#throwUnavailable(this.signal.reason);
        if (done) return;
        this.receivedByteCount += value.length;
        this.lastChunkTime = performance.now();
        yield value;
      }
    } finally {
      this.lastChunkTime = -Infinity;
      this.signal.removeEventListener("abort", cancelReader);
      await reader.cancel().catch(() => undefined);
    }
  }

  async #readBody(response: Response, maxBytes: number): Promise<Uint8Array> {
    const chunks: Uint8Array[] = [];
    let size = 0;
    for await (const chunk of this.#readChunks(response)) {
      size += chunk.length;
      ensureAtMost("response size in bytes", size, maxBytes);
      chunks.push(chunk);
    }
    return concatenateBytes(chunks);
  }

  async #readJson(
    response: Response,
    maxBytes = MAX_RESPONSE_BYTES,
    dropsLargeFields = false,
  ): Promise<unknown> {
    return parseJson(
      new TextDecoder().decode(await this.#readBody(response, maxBytes)),
      dropsLargeFields,
    );
  }

  #throwUnavailable = (cause: unknown): never => {
    throw new UnavailableError(`gateway ${this.url}: ${describeError(cause)}`, { cause });
  };
}
