# Compute units missed the checkpoint after lost slots

**Found by** an independent model tester of [what deletes data](../decisions/deletion-models.md).

**How it showed.** After an accepted loss, a process or a read of an old slot stalled, although `verify --level segment` worked.

**Cause.** A replay of up to 256 slots looks for no checkpoint, and a longer one doubles its step back over freed checkpoints, which can pass the only one that is kept. Both then read the lost slots for ever.

**Fix.** After any failed read, a replay asks storage for the process's last lost slot, and restores the first checkpoint after it. The answer needs no proof, because the checkpoint has one.

**Cost.** One more request after a failed read, with a timeout of 1 s.

**Test.** `only_start_of_the_slots_after_an_accepted_loss_outlives_a_retirement`, which has a short log. The doubling step has no test of its own.

**Open.** The auditor cannot pass the lost blocks. It would need a majority's word for their heights, and a start for each process from a checkpoint.
