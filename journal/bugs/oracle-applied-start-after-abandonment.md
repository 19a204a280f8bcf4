# The simulator's oracle applied a `Start` that the catalog ignores

**Found by** the simulator suite, after unrelated changes of timing. The fault was in the oracle, and no block was at risk.

**How it showed.** `file_whose_blocks_are_lost_before_its_completion_holds_up_no_later_one` reported that a node had deleted block 34, which some majority could not reconstruct.

**Cause.** The log had a `Start` of file 0 (blocks 1 to 23), its `Abandon`, and then a `Start` of file 1 (24 to 42) that was selected before the abandonment.
Every catalog ignored that one, since it continued no file. The oracle applied it, so it ignored the real file 1 (34 to 54) and its completion, and knew no file with block 34.

**Fix.** The oracle applies the `Start` of a new file only if it is the next one of its lane, and begins after the previous one. It still derives that from the certified records alone.
The check of a deletion is unchanged: each deleted block needs a complete version with `k + f` fragments that the oracle reads from the disks. A `Start` that only the nodes applied would fail that check, or the final count of files.

**Test.** The same one, with the same seed, limits and workload.
