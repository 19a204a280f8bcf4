/** Submits many messages in one request, so that they share certificates. */

import { ensure, InvalidInputError } from "../errors.js";
import { assignmentCodec, checkAssignment } from "../protocol/assignment.js";
import { encodeBase64, type Hex } from "../protocol/bytes.js";
import { defineList, encode } from "../protocol/codec.js";
import { type ClientMessage, clientMessageCodec, type HashedEntry } from "../protocol/message.js";
import type { Connection } from "./connection.js";
import { decodeField, getField } from "./gateway.js";

const MAX_BATCH_MESSAGES = 4096;
const MAX_BODY_BYTES = 8 << 20;
const MAX_GATEWAY_TIMEOUT_MS = 100_000;
const assignmentsCodec = defineList(assignmentCodec);

export function encodeMessage(message: ClientMessage): string {
  return encodeBase64(encode(clientMessageCodec, message));
}

export interface BatchAnswer {
  /** By message id, the entries that one gateway proves. */
  entries: Map<Hex, HashedEntry>;
  /** Returns how many copies of the message at `index` no gateway has refused. */
  countUnanswered: (index: number) => number;
}

export async function fetchBatchAnswer(
  connection: Connection,
  messages: ClientMessage[],
): Promise<BatchAnswer> {
  if (messages.length > MAX_BATCH_MESSAGES) {
    throw new InvalidInputError(
      `message count is ${messages.length}, above the limit of ${MAX_BATCH_MESSAGES}`,
    );
  }
  const body = { messages: messages.map(encodeMessage) };
  // The gateway must answer for the other messages before a slow one ends the whole request.
  const gatewayTimeoutMs = Math.min(
    Math.ceil(connection.pool.timeoutMs / 2),
    MAX_GATEWAY_TIMEOUT_MS,
  );
  let attemptCount = 0;
  const proveRefusal = () => {
    const size = JSON.stringify(body).length;
    const cause = `batch size in bytes is ${size}, above the limit of ${MAX_BODY_BYTES}`;
    return Promise.resolve(size > MAX_BODY_BYTES ? new InvalidInputError(cause) : undefined);
  };
  const answer = connection.fetchVerified<BatchAnswer>(
    { path: "messages/batch", query: { timeout_ms: gatewayTimeoutMs }, body },
    { recordAttempt: () => attemptCount++, proveRefusal },
    (context, json) => {
      const assignments = decodeField(assignmentsCodec, json);
      ensure(
        assignments.length <= messages.length,
        "the response has more assignments than messages",
      );
      const entries = assignments.flatMap((assignment) => checkAssignment(context, assignment));
      const isRefused = (index: number) =>
        ["messages", String(index), "failure", "kind"].reduce(getField, json) === "invalid_input";
      return {
        entries: new Map(entries.map((entry) => [entry.messageId, entry])),
        countUnanswered: (index) => attemptCount - Number(isRefused(index)),
      };
    },
  );
  // Any message may have a slot, so each must end with its own outcome.
  return answer.catch((error: unknown) => {
    if (error instanceof InvalidInputError) throw error;
    return { entries: new Map(), countUnanswered: () => attemptCount };
  });
}
