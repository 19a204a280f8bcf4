# The target of a throttled flood was throttled too

**Found by** an independent model tester of throttles and limits.

**How it showed.** After a restart of the units, or once the flood moved to another shard, its target got a runaway, and that process's
other users timed out.

**Cause.** Under a throttle no meter was created or reported. The flood's total, from which the target's allowance follows, stopped growing.

**Fix.** A throttled cascade always has a reported meter, which counts as the cause. That alone would fail when only the flooder's committee
restarts, because the target's total would outlive the flood's. So all meters of a throttled cascade decay with a time constant of 320 s.

**Tests.** `target_of_a_throttled_flood_is_not_throttled_after_a_restart` and `meters_of_a_throttled_flood_decay`.

**Cost.** By arithmetic, another owner can now send up to 8.5 MiB/s in a throttled cascade without a throttle of its own.
