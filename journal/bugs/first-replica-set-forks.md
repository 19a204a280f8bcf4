# The first replica set of a grown tier started another history

**Found by** an independent model tester of the operator's tools. A tier grew from one storage node to five. The original node lost its
disk, passed its restart gate alone, and bound slot 2 to a second message. The same happened in a tier that grew from three to five, with
two lost disks and a third original node that had been down during the growth. Five nodes tolerate two lost disks.

**Cause.** A poll took the replica set from its answers. Empty and stale disks report set 0, so the poll needed only the members of set 0,
under the tolerance of set 0, although the registry listed later sets. A node that had also lost the registry knew of no other set at all.

**Fix.**

- A poll must also rule out each later set of the registry (`replication/src/later_sets.rs`). The first cut applies the same rule to the
  logs of release 0.1.0.
- A storage node keeps a second copy of the registry beside its key, so the knowledge of later sets is lost only together with the key.

**Options.**

| Option | Result |
| --- | --- |
| Require a quorum of every later set | Safe, but an added node that has not started would block the restart of one node in a running tier. Ready members cannot have missed a change, so they now suffice. So do enough members of an earlier set that one of them must be intact. |
| Delay the first election of a node with an empty disk until peers have offered their registry | Only a race: the peers may be down. It would slow every first start. |
| A marker beside the key that only says "this key has run" | It stops the fork, but the node cannot name the members that it waits for, and would ask for consent to a loss that has not happened. |

**What cannot be detected.** A node that has only the genesis file and its key, with no other file that it ever wrote, is in exactly the state
of its first start, at which it must be able to start the network. That takes a host that is set up again from the files of
`network init`, or a key directory that the node cannot write, and no answer to its poll may come from a node that has the registry.
This fix alone did not achieve the latter: see [polls-omit-later-sets.md](polls-omit-later-sets.md). The operations guide says to
copy `network.registry` to such a host. The copy beside the key is written in the background, just after the change.

**Tests.** `membership::only_original_node_with_an_empty_disk_waits_for_the_added_nodes` and
`original_nodes_with_empty_or_stale_disks_wait_for_the_added_nodes` in `veract-replication`, and
`grown_tiers::original_node_that_loses_its_disk_and_registry_file_waits_for_the_added_nodes` on real nodes. Two further tests of
`membership` show which restarts still need no added node.

**Cost.** After a restart of the whole tier, added nodes that have never run may have to start first: one that was added to a tier of one, or two
that were added to a tier of three. That state looks the same as the fork above. The systemd unit makes the node's directory writable. Nothing
changes on the message path.
