/** The marker of an expected failure. */

import assert, { AssertionError } from "node:assert/strict";

/**
 * Wraps the assertion of the correct behaviour, which a known bug violates.
 *
 * The test continues if `runAssertion` throws an `AssertionError`, and fails if it returns or throws
 * any other error. Keep the set-up outside it. After a fix, remove the marker and keep the assertion
 * as the regression test.
 */
export function expectFailure(runAssertion: () => void): void {
  assert.throws(
    runAssertion,
    AssertionError,
    "expected a violated assertion; if it holds, remove expectFailure, and the issue from docs/known-issues.md or the README",
  );
}
