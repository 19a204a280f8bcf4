# The status reported a lost file during drains, and a tier of three stayed degraded

**Found by** an independent model tester, on real nodes.

**How it showed.** With six of 11 nodes drained and running, the status advised a restore. After a tier had shrunk to three, it asked for ever for two spare fragments.

**Cause.** The spare count is a lower bound, without drained and unready nodes, and the status stated it as a fact. Three nodes had `k = 2`.

**Fix.** A file counts as unreadable only if too few holders respond, or a repair has found too few fragments. Three nodes have `k = 1`, and a smaller tier needs only the spare fragments that it can have. A drain from two nodes to one had needed two fragments as well.

**Tests.** `drained_nodes_that_run_keep_a_file_from_counting_as_lost`, `status_advises_no_restore_while_drained_nodes_may_have_the_fragments`, `tier_can_shrink_to_one_node`, `disks_of_drained_nodes_can_be_erased`.
