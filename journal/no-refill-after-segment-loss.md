# No empty disk is refilled after an accepted loss of segments

**Found by** an independent model tester of the operator's tools. **It is open.**

**How it showed.** Every copy of a segment was lost, and the operator had accepted that. A node with an empty disk, or an added one, then never caught up. A second replacement stopped the network.

**Cause.** A refill sends every block from height 1. The receiver builds its Merkle tree and its admission state from them, so it cannot skip any.

**Not attempted.** A fix must send the manifest, the tree and the admission snapshot in place of the blocks, for Raft logs and under cuts. That is a new protocol, which there was no time to test.

**Mitigation.** A backup has those files. `network status` and the manual now say to restore one onto the new disk.

**Tests.** The expected failure `empty_disk_is_refilled_after_an_accepted_loss_of_a_segment`, and `node_that_needs_blocks_which_all_replicas_have_lost_is_told_to_restore_a_backup`.
