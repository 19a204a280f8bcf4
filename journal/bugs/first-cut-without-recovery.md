# Consent to the first cut started no new history

**Found by** the model that added recoveries, by reading every path that takes `accept-data-loss`. No loss was observed on real nodes.

**Cause.** After an upgrade from 0.1.0, the first cut can wait for a removed member. Consent let it go on without that member's blocks, but bypassed
the restart gate, and so recorded no recovery.

**Fix.** That consent now starts a recovery, and only the registry's record lets a majority's logs suffice.

**Test.** `first_cut_names_a_removed_member_and_adopts_every_block_with_the_operators_consent`, which now also runs the control lane.

**Cost.** That cut waits one more second for answers, and the workers restart once.
