# One flooding client delays other owners (open)

**Found by** the developer of [the credits](../decisions/credits.md), in the simulator.

**How it showed.** Beside a flood of five times the capacity of the storage nodes' links, another owner's p99 by second is 2.1, 1.9, 1.1 and 0.2 s, against 0.03 s (one seed).

**Cause.** Most of the flood is deliveries that another lane's clients have caused, and a lane can reduce only its own clients' window.

**Attempt.** The client window counted a leader's whole inbound delay, instead of its clients' part, so that it would shrink sooner. All four figures stayed the same, so it was not kept.
Holding the flooder at its own scheduler needs a signal for each owner from every lane's leader. That is a new control loop and packet, and was not built.

**Test.** `flooding_client_delays_another_owner_by_less_than_a_second`, an expected failure.
