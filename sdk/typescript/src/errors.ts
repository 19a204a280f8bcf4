/** The error classes, one for each conclusion that a caller can draw. */

/** Data is malformed, or its proof does not hold. */
export class VerificationError extends Error {
  override name = "VerificationError";
}

/** The request is invalid, and a retry fails in the same way. A gateway's refusal has no proof. */
export class InvalidInputError extends Error {
  override name = "InvalidInputError";
}

/** The gateways did not find the item. That does not prove its absence. */
export class NotFoundError extends Error {
  override name = "NotFoundError";
}

/** No verified answer arrived in time. The outcome of a submission is unknown. */
export class UnavailableError extends Error {
  override name = "UnavailableError";
}

/** A gateway's answer precedes a slot that this client has verified. */
export class StaleAnswerError extends UnavailableError {}

/** A replay exceeded its fuel budget, or the engine's stack or memory. This is not a verdict. */
export class ResourceError extends Error {
  override name = "ResourceError";
}

/** Throws a {@link VerificationError} unless `condition` holds. Hot paths pass a lazy `message`. */
export function ensure(condition: unknown, message: string | (() => string)): asserts condition {
  if (!condition) throw new VerificationError(typeof message === "string" ? message : message());
}

/** Throws a {@link VerificationError} that names both values unless they are equal. */
export function ensureEqual<T extends string | number | bigint | boolean>(
  name: string,
  actual: T,
  expected: T,
): void {
  if (actual !== expected) {
    throw new VerificationError(`${name} is ${String(actual)}, expected ${String(expected)}`);
  }
}

/** Throws a {@link VerificationError} if `actual` exceeds `limit`. */
export function ensureAtMost(name: string, actual: number | bigint, limit: number | bigint): void {
  if (actual > limit)
    throw new VerificationError(`${name} is ${actual}, above the limit of ${limit}`);
}

/** Returns the message of a caught value. */
export function describeError(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}
