# An accepted loss of segments stopped the whole lane if their index was lost too

**Found by** an independent model tester of the operator's tools.

**How it showed.** No storage node had a segment or its index, as after the loss of an added volume. After `accept-data-loss`, every unit stayed at `recovering the deliveries of shard 0`,
and no message of that lane settled, also for new processes.

**Cause.** An index run is built from its segment, and a lookup needs the runs of all segments. So every lookup of that lane returns `IndexRebuilding` for good, including that of a unit's cursors.

**First fix.** Storage returns no cursors if the first segment without an index is an accepted loss. A unit then repeats work, as it does when the cursors' blocks are lost. Units become ready, and new processes settle.

**What remained.** Every other lookup of that lane failed: sealed slots, message ids and checkpoints. So even the log of a new process was unreadable once it was sealed.

**Rejected without code.** An empty run for the lost segment would make lookups report stored data as absent, and storage signs denials of checkpoints from such lookups, which convict compute units.
A fix needs lookups that tell each caller which heights they could not search.

**Fix.** Later segments are indexed around the gap, and a lookup answers found, absent or unknown. Slots are consecutive, so a missing one shows. A message is absent only if every slot of its
process up to the head is indexed. A checkpoint is absent only if its slot's block follows the gap, or its slot is beyond the head.

**Found on the way, by reading.**

- With an intact index, a denial skipped the checkpoint records in lost blocks. Storage would have signed that a true checkpoint does not exist, which convicts the units that started from it.
- A module whose blob was lost stayed in the registry, so an upload did nothing. The recovery now lists it as missing.

**Tests.** `lookup_answers_found_absent_or_unknown`, `loss_of_a_segment_and_its_index_gives_no_wrong_entry_and_spares_later_blocks`,
`units_become_ready_after_an_accepted_loss_of_a_segment_and_its_index` and `module_in_an_accepted_loss_can_be_uploaded_again`.
