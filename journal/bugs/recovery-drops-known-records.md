# A recovery dropped registry records that other running nodes held

**Found by** independent model testers of recoveries and of the operator's tools.

**How it showed.** One storage node of three was down during a revocation and a rotation of the administrator's key. The other two lost their data directories. After `accept-data-loss`,
the revoked key spawned a process, and the replaced key ran commands.

**Cause.** The control lane's leader appended only the records of its own registry, and the longest log, which wins the election, was the stale node's.

**Fix.** The [survey](all-hosts-rolled-back.md) before each recovery also fetches later registry records from every node of every role, and then asks the nodes that those records add. The surveyor passes
the records on to the storage nodes that lack them, ahead of its ballot, since a leader that never restarted makes no survey. Only certified records that continue the node's own registry apply.

**What no fix can know.** If no reachable node has a record, the network is in the same state as one in which the command was never given. The operator's `network.registry` is then the only
source, which is why the restore procedure copies it. If only a dishonest worker has later records, it chooses where they end, as the time of a backup would.

**Test.** `rollbacks::recovery_keeps_a_rotation_that_only_another_running_node_knows`, once with storage nodes and once with workers as the only source.

**Cost.** Consent takes effect up to 2 s later if a node is silent.
