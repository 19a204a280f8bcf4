# Added lanes waited at the restart gate, or started a recovery

**Found by** an independent model tester, with a `replication_factor`.

**How it showed.** Beside one dead storage node, `add-lanes` could be neither finished nor undone, and the node could not be removed. After a disk's replacement it hung on a healthy network,
and asked for `accept-data-loss`. After a restore it reused the old override, recorded another recovery, and restarted every worker.

**Cause.** An added lane had the gate of a restarted one, which needs all three members. And each replica that the process opened got the disk's origin and override from the process's start.

**Fix.** A node records the registry with which its control lane has passed the gate. The origin applies to no lane that it joins later, by an addition or by a drain.
In a lane that this registry lacks, no earlier incarnation has voted, so its poll needs only a majority. It cannot be skipped, because the next incarnation must find this one recorded.
`add-lanes` also refuses to add lanes whose replicas are not ready.

**Tests.** `lanes_with_their_own_logs_start_beside_a_storage_node_that_is_down`, and `lanes_with_their_own_logs_are_refused_beside_a_dead_node_and_added_after_its_refill`.
