# An accepted loss of segments stopped the whole lane if their index was lost too

**Found by** an independent model tester of the operator's tools. **It is partly open.**

**How it showed.** No storage node had a segment or its index, as after the loss of an added volume. After `accept-data-loss`, every unit stayed at `recovering the deliveries of shard 0`,
and no message of that lane settled, also for new processes.

**Cause.** An index run is built from its segment, and a lookup needs the runs of all segments. So every lookup of that lane returns `IndexRebuilding` for good, including that of a unit's cursors.

**Fix.** Storage returns no cursors if the first segment without an index is an accepted loss. A unit then repeats work, as it does when the cursors' blocks are lost. Units become ready, and new processes settle.

**Still open.** Every other lookup of that lane fails: sealed slots, message ids and checkpoints. So even the log of a new process is unreadable once it is sealed, and units cannot load that process again. `network status` reports `blocks_lost`.

**Rejected without code.** An empty run for the lost segment would make lookups report stored data as absent, and storage signs denials of checkpoints from such lookups, which convict compute units.
A fix needs lookups that tell each caller which heights they could not search.

**Test.** `units_become_ready_after_an_accepted_loss_of_a_segment_and_its_index`, whose read of a later sealed slot is an expected failure.
