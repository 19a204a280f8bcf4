# One slow slot delayed the auditor's other backlogs

**Found by** an independent model tester, on real nodes.

**How it showed.** One message made 500 million dependent reads in 128 MiB, well below the fuel limit. A forgery from another owner's slot of about 50 ms was convicted after 50 s, and after 0.8 s without that message.

**Cause.** The auditor ran one slow batch at a time, which returned only when all its replays had ended. It checked its deadline only between slots, so the idle threads served no other backlog.

**Fix.** Each replay returns by itself, and the next batch starts once the last is 2 s old. [Permits](../decisions/auditor-limits.md#long-slots) bound the slots that outlast their batch. A session that fails no longer waits for them.
The conviction then took about 1 s.

**The same kind.** Fuel just below the limit of a slot, spread over very many processes, had no bound in a round. Recent slots now have one for each owner, and one for all.

**Tests.** `replay_that_has_not_ended_delays_no_other_backlog`, `owner_leaves_permits_and_bytes_to_the_others` and `fuel_that_is_spread_over_many_processes_is_bounded_in_a_round`.
