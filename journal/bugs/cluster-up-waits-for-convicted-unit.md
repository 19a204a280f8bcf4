# `cluster up` waits for a convicted unit

**Found by** an independent model tester of the verifiers.

**How it showed.** After a conviction and `cluster down`, `cluster up` had not returned after 110 s, also on release 18840e1. The network worked.

**Cause.** The command omits the nodes that cannot connect according to the cluster's registry file. A conviction does not update that file,
so the command starts the unit and waits until its timeout. Its error then names the conviction.

**Fix.** The command also reads the longest registry file that a local storage node has saved. At first it read that file once. An independent
model tester of operations found that the first `cluster up` after an upgrade, and `cluster restart`, still waited. It now reads it whenever a node is not ready.

**Test.** `cluster_up_does_not_wait_for_a_convicted_unit`.

**Cost.** Each `cluster` command verifies that file. Not timed.
