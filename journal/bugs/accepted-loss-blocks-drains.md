# An accepted loss of a lane's first segment blocked all drains

**Found by** two independent model testers, on real nodes.

**How it showed.** `drain-node` and `remove-node` of a storage node exited with 3 for ever.

**Cause.** They read block 1 of each lane to learn the replica set of its last certificate.

**Fix.** They read the last certified block.

**Tests.** The end of `accepted_loss_of_a_majority_gives_up_the_deleted_blocks`.
