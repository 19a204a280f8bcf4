# Consent on a minority replaced the history of a running majority

**Found by** an independent model tester of recoveries.

**How it showed.** In a tier grown from three nodes to five, two original nodes lost their disks, were cut off, and got `accept-data-loss`. They elected
a leader and recorded a recovery. Once the links returned, the three intact nodes gave up their logs. In a tier grown from one node, one consent sufficed.

**Cause.** An override ended the poll whoever had answered, and left the majority to the election. An empty log elects in the genesis set.
Recovery epochs then made that log outrank every intact one.

**Fix.** An override waits for answers from a majority of the reported set. If they do not rule out later sets, it also waits for consent on a majority
of the latest set, or on so many nodes that none of those sets has a majority without them. Answers report a consent that is still waiting.
The second in which a poll collects further answers begins when all that holds, so links that return end the poll without a recovery.

**Rejected.** Electing in the latest set, as a restore does: a tier of one whose added node never started could then not start at all.

**Tests.** `consent_of_a_minority_neither_replaces_nor_ends_the_history_of_the_majority` and `answer_of_a_stale_node_does_not_complete_the_consent_of_a_minority`.
Two more in `overrides.rs` show that a majority's consent still starts a tier.

**Cost.** If absent members and added nodes that never started are a majority of a later set, some of them must start, if need be on empty disks.

**Limit.** Nodes that have lost their disks and every `network.registry` know of no later set.
