# A network with many lanes stopped after 512 MiB

**Found by** an independent model tester of storage. With 96 lanes and even traffic, no message got a slot after 508 MiB, also after a restart.

**Cause.** A lane sealed only at the segment size, which is at least 6 MiB, while the store refuses blocks at 512 MiB over all lanes. With 96 lanes the limit came first.

**Fix.** Once the backlog exceeds half of the limit, each lane that has its equal share of that half seals it. At least one lane has, whatever their number.

**Tests.** `many_lanes_are_sealed_before_any_has_a_full_segment`.

**Cost,** derived from the design and not timed. With more than about 40 evenly loaded lanes, segments are smaller: down to 256 KiB with 1,024 lanes.
