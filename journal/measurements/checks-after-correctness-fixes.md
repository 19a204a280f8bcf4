# Independent checks of `6605493`

Model testers who wrote none of the fixes built these checks, and they ran on a release build of that commit, with many nodes on one machine.

| Check | Result |
| --- | --- |
| A record of clients' requests under load, with a checker that shares no code with the product | 38 of 38 runs passed, with 616,033 slots and 272,688 assignments. They had 322 kills, 168 pauses, 253 partitions, 191 old, empty or failing disks, 229 additions and removals of nodes, 71 backups and 18 recoveries. The checker reported all 1,410 planted alterations, and the losses of a run with false fsyncs. |
| Nine upgrades under load, from `c9b2b94`, `e729916` and `18840e1` | Every confirmed slot was present, with the same state roots. All 121 old proof files verified in Rust and TypeScript. Each release's tutorial passed. |
| The scripts that first showed the bugs of `18840e1` | 166 of 178 runs passed unchanged. Ten use an earlier wire version or earlier restore steps, and passed once a tester had adapted them. Two show the [restart beside lost members](../bugs/restart-beside-lost-members.md). The [restart on full disks](../bugs/start-on-full-disk.md) passed this time, but is intermittent. |

**Not checked.** The record omits 1,000 nodes, dishonest nodes, throttles, admission and health. It verifies every fourth assignment's signatures, and its load stops before a restore.
No upgrade had sites, closed admission, added volumes or systemd, and the earlier releases' client programs were not run. No check used XFS, Btrfs, NFS or links with latency.

**Leads, all on overloaded cores.** A new disk's copy of checkpoints took 46 to 74 s, which once failed `promises_hold_when_executed_blocks_are_lost` at a load average near 300.
Once each, a `backup` did not end within 120 s, nothing settled for 60 s after a damaged manifest, and five of seven storage nodes did not answer `/status`. None was reproduced on idle cores.
