# Errors after a submission lacked the means of a safe retry

**Found by** independent model testers of the clients and of the command line's reports. TypeScript's `upgradeProcess` of a paused process timed out without its signed message, and the
retry migrated twice. `send` exited 3 without its nonce when standard output was full.

**Cause.** Each client attached the message at some of the places that can fail after a submission, and not at all.

**Fix.**

| Client | Change |
| --- | --- |
| TypeScript | The reads after a controller's operation run under `awaitSubmission`. |
| Command line | Every error of a submission but a proven refusal has the retry options, and so has a failure of standard output, a closed pipe included. |
| Rust | `send`, `spawn` and the controller's operations sign internally, and their errors had only the message id. `ClientError::get_signed_message` now returns the message. |

**Tests.** "an operation on a paused process that times out keeps its signed message" in `cluster/retries.test.ts`. In `client_commands/retries.rs`,
`error_of_a_call_that_signs_carries_its_message`, and every case that takes its options from a command whose output is full.

**Cost.** Two variants of `ClientError` have a further field. `submit` and `settle` clone the message, whose payload is shared; streams do not.
