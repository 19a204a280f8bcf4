/** Request paths, built from validated ids. */

import { InvalidInputError } from "../errors.js";
import { type Hex, isHex } from "../protocol/bytes.js";

export function validateId(name: string, id: Hex, byteCount = 32): Hex {
  if (!isHex(id, byteCount)) {
    throw new InvalidInputError(
      `${name} must be ${byteCount * 2} lowercase hexadecimal digits, got ${JSON.stringify(id)}`,
    );
  }
  return id;
}

export function getProcessPath(process: Hex): string {
  return `processes/${validateId("process", process, 24)}`;
}

export function getMessagePath(messageId: Hex): string {
  return `messages/${validateId("messageId", messageId)}`;
}
