# `accept-data-loss` decided from metric names

**Found by** a design review. No loss was observed.

**Cause.** The command, the health rules and the node's monitor looked gauges up by string, and a missing one read as 0. A renamed metric would have changed a decision silently.
So did a machine that was starting or unresponsive, whose gauges are cleared: its intact log counted as empty, and its registry version as 0.

**Fix.** Each lane's report has a typed `condition`, whose parts are absent when they are unknown. The command waits up to 10 s for a running node's logs, and then refuses.
Counters stay keyed by name, through shared constants, because a missing counter does mean 0.

**Rejected.** An enum of gauge names would have caught a typo, and still read an absent value as 0.

**Test.** `log_that_a_running_node_does_not_report_is_not_taken_for_an_empty_one`.
