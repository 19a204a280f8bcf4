# A feed loaded a large state again and again

**Found by** an independent model tester of [the bound on read caches](read-caches-exceed-budget.md), which had caused it.

**How it showed.** The feed of four processes that had grown to 125 MiB each gave no row in 30 s, in 3 of 14 runs on an idle network.

**Cause.** A chunk releases its states once it has loaded 16 MiB. If the next slot then needed a larger permit, the chunk released the state before that slot had run, and the permit with it.
The feed's own cache had returned the state without counting it again. The unit's cache, which now holds large states, counts as a load, so the chunk repeated itself.

**Wrong guess.** That copies of a shared state were only slow. Keeping two large states with a running page also passed 14 of 14 runs, but would have left the loop for a third.

**Fix.** A chunk releases nothing before one of its slots has run.

**Test.** `feed_passes_a_slot_that_needs_a_large_permit_on_an_oversized_state` gets no answer without the fix. The tester's script then passed 15 of 15 runs, in at most 2.3 s.
