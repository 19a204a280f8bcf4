# `dispute repair` and `dispute check` reported a success that they did not have

**Found by** an independent model tester.

**How it showed.** With the scheduler down, `dispute repair` exited with 0 although the withheld timer had no slot. With no unit answering, `dispute check --json` exited with 3 and printed `"valid":true`.

**Cause.** A unit submitted the timer once, and reported its slot as complete. The check printed the report before it decided whether it had a verdict.

**Fix.** A process's last slot stays unrepaired while its timer is due. Without a verdict the JSON has no `valid`.

**Tests.** `last_slot_stays_unrepaired_while_its_timer_is_due`, and the test of `dispute check` in `operations/mistakes.rs`.
