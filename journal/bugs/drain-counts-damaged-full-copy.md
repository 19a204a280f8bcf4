# A drain counts a damaged full copy as intact

**Found by** an independent model tester, on real nodes.

**How it showed.** One node of three had a flipped bit in a sealed segment. The removals of the two intact nodes exited with 0, and erasing their disks lost assigned slots.

**Cause.** [The check of a drain](../decisions/drain-check.md) read only fragments. A member that was current counted as a full copy until its scrub found the damage.
A repair also asked only the members, so the last one could not have repaired itself from the drained node.

**Fix.** `drain-node` and `remove-node` wait until a majority of each log's latest replicas have read every segment from the device. A repair also asks the former replicas.
The commands enforce that, like the quorum before a removal. A program that signs a removal itself gets only the archive's check.

**Cost.** Each drain takes as long as one node needs to read its segments. That was not timed on a large history.

**Tests.** `removals_wait_for_the_repair_of_a_damaged_full_copy`, `drained_node_repairs_the_only_remaining_copy` and `removal_without_waiting_needs_an_intact_full_copy` run the commands on real nodes.
The first replaces the simulator's expected failure of that name, which signed the removals itself. `verification_of_a_segment_fails_until_its_damage_on_the_device_is_repaired` covers the store.
