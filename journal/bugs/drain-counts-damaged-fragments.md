# A drain counted damaged fragments as intact

**Found by** reading, and shown on real nodes by an independent model tester.

**How it showed.** With one flipped bit on five of 11 nodes, the drain of a sixth exited with 0 after 0.4 s, and its erasure lost slots.

**Cause.** The check counted the nodes' inventories, which know damage only after a read.

**Fix.** In [the check of a drain](../decisions/drain-check.md), the nodes that stay read every fragment.

**Tests.** `removal_waits_for_the_repair_of_damage_that_no_scrub_has_found`.
