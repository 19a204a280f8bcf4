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

/** A number from a JavaScript caller would fail every strict comparison with a decoded slot. */
export function validateSlot(name: string, slot: bigint | undefined): void {
  if (typeof (slot ?? 0n) !== "bigint")
    throw new InvalidInputError(`${name} must be a bigint, got the ${typeof slot} ${slot}`);
}

export function getProcessPath(process: Hex): string {
  return `processes/${validateId("process", process, 24)}`;
}

export function getMessagePath(messageId: Hex): string {
  return `messages/${validateId("messageId", messageId)}`;
}
