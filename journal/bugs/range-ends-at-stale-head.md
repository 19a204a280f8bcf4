# A read up to a certified slot ended early, and succeeded

Found by an independent model tester.

**Symptom.** `results --to N` exited with 0 at the head of an isolated replica, so the example indexer stored a balance of 1 instead of 301 for good.

**Cause.** The readers of results and logs took one replica's head as the end of the log. So did TypeScript's `readResults`, whose empty answer claims that no result exists.

**Fix.** A range with a last slot ends early only if the reports of a majority show that the log does. `readResults` asks before every empty answer.

**Tests.** `range_with_a_last_slot_does_not_end_at_a_stale_head`, the rows with `--to` in `stale_replicas`, and `stale-gateway.test.ts`.
