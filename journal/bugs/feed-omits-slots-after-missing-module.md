# A resumed feed omitted the slots after a spawn without its module

**Found by** the model that added [the slots before a spawn](feed-omits-slots.md), by reading.

**How it showed.** In a test of the compute units, a process spawned a child with a module that was not uploaded, and sent it two messages. One page of the owner's feed had all three slots.
A page that began after the spawn had neither message.

**Cause.** A unit took a head without an owner for a log without a spawn. A spawn whose module is missing sets no owner.

**First fix, which was incomplete.** The unit also searched the log if the process's state recorded a failed spawn, or if the slot lacked the flag `version_5`, before which no state records one.
That missed a new message to a process whose spawn had failed without that flag. Its state and head equalled those of a wrong id, and a search for each of those would let any stranger slow every feed.

**Fix.** The head has the slot of the log's first spawn, failed or not. A unit reads that one entry, and nothing for a wrong id. That replaced five places that guessed from states, flags and caches whether a search was needed.

| Heads of admission snapshots 3 and 4, which lack the slot | Verdict |
| --- | --- |
| Rebuild the snapshot from the blocks | The first start would replay the whole history, and a lane that has accepted a loss of segments cannot. |
| Read each ownerless log at start-up | Start-up would depend on the indexes, and on the number of wrong ids that strangers have used. |
| Search from slot 1 on demand | The search would grow with every later message to an old wrong id. |
| **Take the head's slot as an upper bound** | The search covers only the slots from before the upgrade, or up to a later spawn. |

**Tests.** `slots_after_a_spawn_without_its_module_appear_once_from_any_position`, `resumed_feed_has_a_new_slot_after_an_old_spawn_without_its_module`, which was the expected failure,
`head_names_the_first_spawn_even_if_it_has_failed` and `head_of_a_version_4_snapshot_bounds_the_first_spawn`.

**Cost.** A head has 9 more encoded bytes.
