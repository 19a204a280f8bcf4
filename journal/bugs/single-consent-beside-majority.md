# One node's consent started a recovery beside a serving majority

**Found by** an independent model tester of the operator's tools.

**How it showed.** Four of five nodes served. The fifth reached two of them, got `accept-data-loss`, and every worker restarted.

**Cause.** An override needed a majority of answers, and those of serving members counted.

**Fix.** A ready member with a leader says so before its answer, and consent then ends no poll. The first attempt blocked the consent that a restart beside two lost members needs, because a gated follower keeps its leader in office.
A poller that hears the leader now relies on that alone, which counts only ready followers.

**Tests.** `overrides::consent_of_one_node_starts_no_recovery_beside_a_serving_majority` in `veract-replication`.

**Cost.** One more small message for each poll that a serving member answers.
