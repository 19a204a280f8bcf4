/** Explains errors to a reader who is no programmer, and keeps the original for one who is. */

import { describeError, InvalidInputError, NotFoundError, VerificationError } from "@veract/sdk";
import { type Content, createElement, renderCollapsed } from "./dom.js";

/** Its message needs no explanation. */
export class ReadableError extends Error {}

export const HELD_CASCADE =
  "A pause holds a message of this cascade, so it has not settled. Try again after the process is resumed.";

const FILE_EXPLANATIONS: [RegExp, string][] = [
  [/not a Veract proof file/, "This is not a bundle, assignment or fraud proof."],
  [/network id of the file/, "The file belongs to another network than the one that you trust."],
  [/proof file version/, "The file has a newer format than this page reads."],
  [/state root/, "The state that the file claims is not the one that a replay gives."],
  [/revoked|convicted/, "The file relies on compute units that a fraud proof has refuted."],
  [/signature|signer|quorum/, "A signature in the file is missing or false."],
];

export function renderDetails(explanation: string, detail: string): Content[] {
  return [explanation, renderCollapsed("Technical details", createElement("p", {}, detail))];
}

export function explainInvalidFile(reason: string): string {
  const explanation = FILE_EXPLANATIONS.find(([pattern]) => pattern.test(reason))?.[1];
  return explanation ?? "The file is incomplete, damaged or altered, so it proves nothing.";
}

function explainRequestError(error: unknown): string {
  if (error instanceof NotFoundError)
    return "The network does not know this id. A new one appears here by itself.";
  if (error instanceof VerificationError)
    return "This node sent data that fails verification. Open the explorer of another node.";
  return "The data is unavailable at the moment.";
}

export function renderError(error: unknown): Content[] {
  return error instanceof ReadableError || error instanceof InvalidInputError
    ? [describeError(error)]
    : renderDetails(explainRequestError(error), describeError(error));
}
