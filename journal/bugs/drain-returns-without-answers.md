# A drain returned when its polls got no answer

**Found by** an independent model tester, on real nodes.

**How it showed.** After an outage of 2 s at the administrator, six waiting drains exited with 0. Erasing those disks lost assigned slots.

**Cause.** The command waited only while some answer objected, and dropped failed probes. `check_successor` read silence as a dead node. A holder counted a failed listing or a failed write as one of its three attempts at a shard's checkpoints.

**Fix.** The command needs the answer of [the check of a drain](../decisions/drain-check.md), and positive answers for checkpoints and validators. A node counts as down only while others answer. A failed attempt confirms nothing and ends no refill. Every holder of a shard asks all nodes again when its holders change, where only the new one did.

**Tests.** `crates/health/tests/drains.rs`, and `membership_change_repeats_only_the_checks_that_lacked_a_source_or_have_other_holders`.
