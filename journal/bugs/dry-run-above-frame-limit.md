# A large dry run was never answered

**Found by** an independent model tester of the interfaces.

**How it showed.** A due timer and the message sent 16 MiB each, and `dry-run` exited 3 on every attempt.

**Cause.** The answer exceeded the frame limit, so each unit closed the connection.

**Fix.** Units refuse it with its size and the limit, which the command reports with exit code 2.

**Test.** `dry_run_whose_answer_exceeds_a_frame_is_refused`.

**Cost.** Such a dry run still has no answer, although the message itself could run.

**In TypeScript,** a later tester found that an answer just below that limit exceeded the client's 128 MiB of JSON. Dry runs now have the limit of cascades, 448 MiB.
The test is "a dry run whose JSON exceeds 128 MiB is read".
