# One wrong clock set a recovery's epoch

**Found by** an independent model tester of recoveries, by reading.

**How it showed.** In the replica harness, the first node to get consent had a clock eleven days ahead, and the tier took that epoch.
A second restore of the same backup within those days would have ranked below the first.

**Cause.** A node used its own clock unless it had recently heard a majority of its log's voters. A lone node has not, and the empty log
of a tier's only original node names no other voter.

**Fix.** An override [waits for a majority's answers](minority-consent-replaces-history.md). The epoch is the lower median of the clocks of all members that the process has heard.

**Test.** `wrong_clock_of_the_first_node_with_consent_does_not_set_the_epoch`.

**Limit.** Of two clocks, the earlier one decides. The epoch still exceeds every one that those nodes know.

**Cost.** Consent takes effect only after a majority's answers.
