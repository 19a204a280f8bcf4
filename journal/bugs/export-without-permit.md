# An upgrade's export took memory without a permit

**Found by** a review of the [state encoding](../decisions/state-encoding.md), which suspected it of guests of 1 GiB.

**How it showed.** A guest of one page sufficed. Five upgrades that each exported 2,000 MiB took a unit with a budget of 512 MiB to 14,193 MiB.

**Cause.** The host holds the exported bytes for the migration. They may be 16 times the process's memory limit, and no growth limit covered them.

**Fix.** They count against the growth limit, so the upgrade runs again under a [permit](permits-count-calls.md). No result changes. The same load then peaked at 4,749 MiB.

**Test.** `exported_state_counts_against_the_node_local_growth_limit`.

**Cost.** A large export starts up to four more times, and an owner's run one at a time. One export of 4 GiB is within the limits, and is still held in memory.
