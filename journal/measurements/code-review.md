# Independent code review

A model that wrote none of the code read `protocol`, `storage` and `scheduler` in full, looking for ways to
break a promise or convict an honest node. It also read the fraud rules, the relay tree and the code that calls `raft`,
Wasmtime, rustls and the file system. It did not review `compute`, `client`, the gateway or the TypeScript
verifier. The random simulations had passed 2,000 seeds, and had found none of these faults.

## Faults

The tests of 1 to 9 were run with their fixes disabled, and failed.

| | Fault | Fix | Test |
| --- | --- | --- | --- |
| 1 | **An honest scheduler could be convicted.** Two successive leaders can both send a grant's state. Each divides it by its own hash order and expiry, and the scheduler merged the parts by index. With a head missing, it signs slot 1 again. | Parts name the leader's term. | `snapshot_parts_of_two_leaders_do_not_activate_a_grant` |
| 2 | Escalated messages got one turn per round of all clients, so load alone could make an honest scheduler miss the 3 s deadline. | They come first. Only storage nodes get that priority. | `only_escalations_from_storage_precede_waiting_clients` |
| 3 | A leader forwarded up to 64 MiB of escalations into a queue of 4 MiB, and blamed the scheduler for those that it refused. | At most two are above 16 KiB. | `large_escalations_fit_in_a_scheduler_queue_and_displace_no_small_one` |
| 4 | A leader that had started from a snapshot neither confirmed nor refused a resent proposal. The scheduler's window would fill while its heartbeats kept the grant. | It refuses, which causes a new grant. | `resent_proposal_is_answered_after_a_restart_from_a_snapshot` |
| 5 | A proof of a storage fork names no culprit, so it counted as already recorded. The submitter was told of success, and nothing was published. | The first is published. | `first_proof_of_a_fork_is_published_although_it_names_no_culprit` |
| 6 | Responses that awaited a certificate were charged by the size of their request. 1,000 requests held 81 MB under a limit of 16 MiB. | The response is charged. | `responses_that_await_a_certificate_count_against_the_memory_limit` |
| 7 | `GetObjects` read 256 objects before it checked the size. One request for a dishonest unit's 16 MiB object took 4.2 GiB. | Objects are read on demand. | `request_for_many_large_objects_reads_only_those_in_its_response` |
| 8 | Anyone could grow the registry by 65 bytes per upload. By arithmetic, after 520,000 it exceeds a frame, and it exceeds a published fraud proof sooner. | At most 100,000 modules. | `module_uploads_cannot_grow_the_registry_beyond_one_frame` |
| 9 | A restarted scheduler or compute unit began with the genesis registry, so it accepted removed and convicted keys until it reached storage. The docs described only the effect on availability. | Nodes cache each membership change and conviction. | `restarted_node_refuses_a_removed_key_while_storage_is_down` |
| 10 | Recovery took visible file names for durable, but a kill can fall between a rename and the directory's fsync. Two threads could also race on a new directory. | Listing a directory syncs it; creation holds a lock. | `restarted_node_syncs_the_names_that_it_finds` |
| 11 | After a failed fsync, Linux can keep the pages as clean. The restarted node would read them, sync without an error, and acknowledge them. | A failed fsync evicts the file's pages. | `failed_fsync_evicts_the_pages_of_its_file` |

Fault 1 needs a lost part and a new leader within one grant, and either a shard of over 25,000 items or
leaders that disagree on expiry. Faults 2 to 4 and 6 to 8 need sizes that random simulations never reach.

## Libraries

No wrong assumption was found.

| Library | Assumption checked in its source |
| --- | --- |
| `raft` 0.7.0 | `become_leader` asserts that the log is persisted, which `stabilize_raft_log` ensures. `LogTemporarilyUnavailable` sends nothing and requests no snapshot. A ballot depends on `vote`, so clearing `leader_id` cannot give two in one term. With the commit index held at 0, an acknowledgement can skip the library's resend; `replicate_blocks` covers that. |
| Wasmtime 48 | Growth within the reservation does not move a memory and changes the protection of new pages only, as `GuestMemory` needs. |
| rustls 0.23 | The buffered writer refreshes TLS 1.3 traffic keys by itself at the cipher's record limit, so long-lived connections survive. |

## The simulator's two corrections

Both [corrections](../decisions/simulator.md#mistakes-in-the-simulator) were justified, and both replacements were weaker than necessary.

- The oracle skipped relayed attestations, and so no longer saw a relay that alters one. With a scheduler
  changed to alter results, a failover test still passed. The oracle now verifies the signer's signature, and that test fails.
  Seeds 0 to 299 pass with the stricter oracle and all fixes.
- The test of forged entries counted rejected packets of any kind, from any node. It now counts only
  proposals that were rejected with a permanent error. Its threshold and seed are unchanged.

## Other checks

- Signatures with small-order components were tested in both verifiers and in the admission function, but not
  in a scheduler or a storage node. Both now have a test with the same five signatures.
- Dependencies point as `docs/architecture.md` says. A search for duplicates gave 103 pairs. The first 60, judged by location,
  are imports, constants, trait signatures, command options and test set-up, and were left.
- Two client methods and three dependencies had no user, and are removed. The queue of deferred
  requests was a second job of `storage/src/machine.rs`, and has its own file.
- The docs said that one storage node cannot forge an entry. That holds only while it does not lie, as
  `docs/promises.md` now explains.

## Left open

[A second review](second-review.md) covers the remaining crates, and [trust-gaps.md](../decisions/trust-gaps.md) these items.

- Followers check continuity, but neither signatures nor convictions, and a grant's state has no proof. Tolerating a
  lying storage node would need every replica to verify every signature.
- The keys of a majority of any past replica set can sign a certificate that clients accept.
- Nothing has a price. Anyone who reaches the nodes can fill their disks or use up the modules, and
  clients that collude with a scheduler can occupy a lane's 64 escalations.
- A certificate does not cover client signatures. A node that alters one makes `verify` fail, but convicts nobody.
