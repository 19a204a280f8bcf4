# A replaced leader with a full disk kept leading

**Found by** an independent model tester, on real nodes with a tmpfs for each data directory.

**How it showed.** After the disk of a lane's leader had filled up and the lane had moved, a third of all reads returned the state of that moment with exit 0.
A scheduler's failover then stopped the lane, restarted workers followed the former leader for ever, and the status listed it as the leader of a lane that had stopped.

**Cause.** A node learnt of a generation only by storing its first cut, which the disk refused. And a replica counted as behind only while blocks waited for the application,
but a refused block is dropped. So the node named itself as the leader, and answered from a log of any age. A leader that could not fetch the blocks of other lanes did the same.

**Fix.** See [stalled replicas](../decisions/stalled-replicas.md). Each message of the cut leader names its certified generation, and a node that cannot store it stops leading.
A replica that has lacked a certified block for a second refuses reads, whatever the cause. Workers ask other validators while their leader's height stands still,
and the status counts a leader that is behind a later generation as none.

**Tests.** `disk_faults` in the simulator's tests, under cuts, with validators and with a `replication_factor`; `leaders` in the tests of the health rules.
