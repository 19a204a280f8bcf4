# A drain counts a damaged full copy as intact

**Found by** an independent model tester, on real nodes.

**How it showed.** One node of three had a flipped bit in a sealed segment. The removals of the two intact nodes exited with 0, and erasing their disks lost assigned slots.

**Cause.** [The check of a drain](../decisions/drain-check.md) reads only fragments. A member that is current counts as a full copy until its scrub finds the damage.

**Status.** Open, and no fix was tried. The members that stay would have to scrub all their segments on request, and answer for each.

**Test.** `removals_wait_for_the_repair_of_a_damaged_full_copy` is an expected failure.
