# A removal ended before the checkpoints were copied

**Found by** an independent model tester of the operator's tools.

**How it showed.** A tier of one moved to a new node, and the old one was down for 5 s. `remove-node` exited 0, and 8 of 24 processes kept a checkpoint.

**Cause.** So that a dead node can be removed, a holder reported its check as done after three attempts.

**Fix.** A holder also reports the sources that did not answer. The command waits for the drained node's objects if that node answered before or after its lanes moved.
Another tester then made a removal time out on the report of an outage that had ended. A drain now repeats such checks at once.

**Tests.** `removal_waits_for_the_checkpoints_of_a_node_that_was_briefly_down`, `membership_change_repeats_only_the_checks_that_lacked_a_source`.

**Cost.** Two probes of up to 2 s for a silent node. After an outage during the drain, the command waits for the holder's next attempt, which can take as long as the outage did.
