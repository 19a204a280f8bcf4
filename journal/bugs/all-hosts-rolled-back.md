# A tier whose whole hosts were rolled back bound slots again

**Found by** an independent model check of the fault runs. It was the open rest of [all-disks-rolled-back.md](all-disks-rolled-back.md).

**How it showed.** Every storage host returned to a snapshot that included its key's directory. The tier became ready, and the next message got slot 2 after slot 6.

**Cause.** The restart gate asked only the replicas, although schedulers and compute units had seen later certificates.

**Fix.** Each node keeps the highest certificate of each log, and workers save them four times a second. A poll without enough ready members first asks all nodes,
and waits for consent if a certificate is above its floor. That alone loses the race against a worker that starts later, and waiting for all workers would let one of them
block storage. So a node also sends its certificates first on each connection to a storage node, and a leader that lacks such a block closes its gate. No slot is bound without a
scheduler, and that scheduler's evidence is several commits ahead of its first slot. The first attempt still bound a slot in a test, because a lane's leader only follows the log of cuts:
a follower now passes the certificate on to its leader.

A certificate needs a quorum of keys that are not removed, and must not precede the last recovery. So a dishonest worker can stop the tier only with proof of a real loss.

An independent model tester rolled the hosts back to before a membership change or a recovery. A late worker's certificate then failed to verify under the old registry, and slots were bound again.
Such a certificate now counts with the vote of one admitted storage node, and a leader of an earlier epoch stops too. Fetching the worker's records would not do: the tier has often written others by then.

**Open.** The same tester put the later disks back. Lanes of the snapshots had certified election blocks meanwhile, so the intact tier asked for consent, because a certificate does not show that its blocks bind no slot.
The manual has the operator stop the workers and delete their certificates. `later_disks_return_without_consent_after_their_snapshots_have_run` follows those steps. The wait is the expected failure
`later_disk_returns_after_its_snapshot_has_certified_only_an_election` in `veract-replication`.

**What no fix can detect.** Let every node that the tier can reach return to its state at time T. The network then has the same bytes as one that stopped at T and lost
nothing, and that one must start without consent. Any rule acts alike in both. The clock does not help, because an outage takes time too. The same holds for a block whose
certificate no reachable node kept: a worker that is killed loses up to 250 ms of them, and one that loses power loses what the kernel had not written. A node with the evidence that
returns later still stops the tier, but slots may have been bound by then. Clients hold such evidence too, and are not asked.

**Tests.** In `rollbacks` of `operations`: `tier_that_returns_to_snapshots_of_all_its_hosts_binds_no_slot_again`, `rolled_back_lane_gets_no_consent_beside_other_lanes` and
`scheduler_that_starts_after_the_rollback_stops_the_tier_only_until_its_recovery`. In `rollbacks` of `veract-replication`, two tests cover forged and abandoned certificates.
Two tests that relied on an undetected rollback beside running units now give consent first.

**Cost.** A restart of a whole lane waits for one round trip to every node, and 2 s if one is silent. Each check of a certificate takes a lock. A busy worker writes a small file four times a second,
without an fsync. The effect on latency was not measured.
