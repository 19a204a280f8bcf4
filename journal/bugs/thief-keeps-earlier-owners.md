# A thief kept the processes from before an earlier rotation

**Found by** an independent model tester of the clients.

**How it showed.** An owner had rotated from A to B, and a thief transferred B to T. The administrator's `transfer-owner B C` exited 0 and named nobody, while T still paused and upgraded A's processes.

**Cause.** The thief's transfer had moved A out of B's set, so the administrator's moved only B. Clients listed only what C held.

**Fix.** The policy remembers what a key held when it was replaced, and the administrator's transfer of that key takes all of it back. It also remembers who has held whom, and every client lists those keys as `other_holders`.
Stored transfers keep their effect, so the new rule has a new action. [The decision](../decisions/owner-transfers.md#acceptance-and-recovery) has the options.

Another tester showed that a repetition of that transfer took an owner from a buyer to whom the new key had sold it since. It now omits the owners that the new key has held.

**Tests.** `repeated_transfer_of_the_administrator_undoes_no_later_one`, `administrator_takes_back_every_owner_that_the_stolen_key_held`, `owners_that_the_administrator_does_not_take_back_are_listed`, and on real nodes `administrator_takes_back_the_owners_of_earlier_rotations_and_names_the_thief`, also in TypeScript.
