# A resumed feed omitted the slots after a spawn without its module

**Found by** the model that added [the slots before a spawn](feed-omits-slots.md), by reading.

**How it showed.** In a test of the compute units, a process spawned a child with a module that was not uploaded, and sent it two messages. One page of the owner's feed had all three slots.
A page that began after the spawn had neither message.

**Cause.** A unit took a head without an owner for a log without a spawn. A spawn whose module is missing sets no owner.

**Fix.** The unit also searches the log if the process's state records a failed spawn, or if the slot lacks the flag `version_5`, before which no state records one. A new message to a wrong id still costs no search.

**Tests.** `slots_after_a_spawn_without_its_module_appear_once_from_any_position` and `resumed_feed_has_an_old_slot_after_a_spawn_without_its_module`.

**Cost.** One read of the log for each such process in a page, whoever owns it.

**Still open.** A message with `version_5` to a process whose spawn failed so without that flag. Its state and head then equal those of a wrong id, and a search for each of those
would let any stranger slow every feed. The slot runs no code. The expected failure is `resumed_feed_has_a_new_slot_after_an_old_spawn_without_its_module`.
