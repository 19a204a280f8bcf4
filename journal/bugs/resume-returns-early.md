# `resume` returned before deferred messages had run

**Found by** an independent model tester of the SDKs, by reading. A developer reproduced it, and found the second form.

**How it showed.** With 1,000 deferred messages, `resume --owner` returned after 0.02 s, and 5 of 5 queries that followed lacked some of them. So did 4 of 5 after
`resume PROCESS` if the owner had a byte limit.

**Cause.** The client waited only for a single process, and not at all if any rule could hold that process.

**Fix.** It waits for each process of the owner in turn, and skips only those that are still paused. The gateway, and so TypeScript, uses the same function.

**Test.** `resume_waits_for_deferred_messages_in_both_scopes_and_under_a_limit`.

**Cost.** Those commands took about 0.1 s. With many processes, `resume --owner` takes the whole 1.5 s after which every `resume` returns.
