# `restore` dropped a confirmed slot that four of five backups held

**Found by** an independent model tester, on five storage nodes.

**How it showed.** The cut leader was partitioned, and proposed a generation that no other node received. The majority continued the earlier one, and confirmed a slot.
A restore from all five backups exited 0 without that slot, which was then bound again. If a backup had already committed the slot's block, it reported "different histories" instead.

**Cause.** `restore` chose each lane's copy like a Raft election, by the term of its last block. In a data lane under cuts that term is a generation's number, and a higher one
says nothing: only the log of cuts shows whether it was certified.

**Fix.** The log of cuts is elected first, and each data lane comes from the backup that holds its last cut. `backup --base` compared the same terms, and could refuse a
complete node for its base's uncertified generation. It now compares a data lane's committed blocks, and the log of cuts.

**Test.** `uncertified_generation_of_a_partitioned_leader_replaces_no_certified_block`.
