# A node that had missed a restore served its lost slots

**Found by** an independent model tester of the runbooks.

**How it showed.** A storage node ran, cut off, through a restore of all others. A caller that reached no other storage node got the lost slots from `log` and in bundles.

**Cause.** The client asked only storage nodes for a later recovery. The node itself ignored a certificate of a later epoch unless it led.

**Fix.** If no storage majority has answered after 250 ms, the client also asks eight workers for their latest certificate. One of a later epoch, with the vote of an admitted storage node, makes reads unavailable until the client has that recovery's registry.
A replica that is shown such a certificate refuses reads too.

**Tests.** `no_call_is_wrong_beside_a_node_that_missed_a_restore` and `certificate_of_a_later_recovery_ends_the_reads_of_an_isolated_follower`.

**Cost.** Up to eight small requests for each check without a prompt majority.

**Limit.** A caller that reaches no node of the new history, such as that node's own gateway, sees the same bytes as in a partition without a restore. Refusing there would end all reads during an outage of a majority, which the manual offers.
The TypeScript client relies on its gateways' checks.
