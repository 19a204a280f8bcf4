# A rolling restart trusted a stale node list

**Found by** an independent model tester of the operator's tools. `network restart` stopped a node although a member that its list lacked was not ready.

**Cause.** The command read the registry once, and went on with a warning if that failed.

**Fix.** Each node's report has its registry version. The command stops a node only when its own list is that recent, and each report comes from the node that it expects at that address.

**Test.** `rolling_restart_waits_for_a_member_that_its_first_node_list_lacked` in `operations/administration.rs`.

**Cost.** With a stale list and no storage node in reach, the command times out.
