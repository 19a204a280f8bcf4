/** Submits many messages in one request, so that they share certificates. */

import { ensure, InvalidInputError } from "../errors.js";
import { assignmentCodec, checkAssignment } from "../protocol/assignment.js";
import { encodeBase64, type Hex } from "../protocol/bytes.js";
import { defineList, encode } from "../protocol/codec.js";
import { type ClientMessage, clientMessageCodec, type HashedEntry } from "../protocol/message.js";
import type { Connection } from "./connection.js";
import { decodeField } from "./gateway.js";

const MAX_BATCH_MESSAGES = 4096;
const assignmentsCodec = defineList(assignmentCodec);

export function encodeMessage(message: ClientMessage): string {
  return encodeBase64(encode(clientMessageCodec, message));
}

/** Returns, by message id, the entries that one gateway proves. */
export async function fetchBatchEntries(
  connection: Connection,
  messages: ClientMessage[],
): Promise<Map<Hex, HashedEntry>> {
  if (messages.length > MAX_BATCH_MESSAGES) {
    throw new InvalidInputError(
      `message count is ${messages.length}, above the limit of ${MAX_BATCH_MESSAGES}`,
    );
  }
  return connection.fetchVerified(
    { path: "messages/batch", body: { messages: messages.map(encodeMessage) } },
    (context, json) => {
      const assignments = decodeField(assignmentsCodec, json);
      ensure(
        assignments.length <= messages.length,
        "the response has more assignments than messages",
      );
      const entries = assignments.flatMap((assignment) => checkAssignment(context, assignment));
      return new Map(entries.map((entry) => [entry.messageId, entry]));
    },
  );
}
