# A lane leader did not enforce the proposal interval

The authors of the [credits](../decisions/credits.md) listed this as not done. In a test of one storage node, a scheduler sent 4,000 proposals of one message at once, and all were certified within 100 ms. Its credit allowed 833 per second.

**Cause.** The leader limited only a grant's uncertified bytes.

**Fix.** A token bucket drops the proposals that are more than 2 s ahead of the shortest interval of the last 4 s. An honest scheduler signs for at most 1.5 s without a receipt, and resends
what is dropped. As in the credit, a proposal into an empty pipeline is exempt.

**Cost.** None was measured. The leader still verifies a proposal's signatures before it drops it.

**Test.** `proposals_far_above_the_credited_rate_are_dropped_until_they_are_due` in the storage crate.
