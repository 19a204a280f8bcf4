# A paused process hid the fraud of its owner's running processes

**Found by** an independent model tester, on real nodes.

**How it showed.** An owner paused a process that held over 32,768 messages. Two units then hid the outbox of a running process of the same owner and group. After 45 s nobody was convicted, and `audited_time` had passed the slot.

**Cause.** The auditor counted undelivered messages by owner and group, but a pause can hold one process. So the running process was suspended until the pause ended.

**Fix.** Paused and running processes count separately, and a new policy counts the messages again. An owner can thus have twice the limit, and more by pausing further processes after they have sent; the excess waits in the store.

**The same in `audit`.** It counted the withheld message as held, and exited with 0. The rule let a message wait for all earlier bytes of its owner at the rate of bulk traffic, and the paused broadcasts were 300 MB.
The follower escaped that only because it had not replayed them. Both now know each process's bytes from its first undelivered message on. A message has also expired once it has waited without the bytes of held processes,
counted from the start of their hold and with the debt of one slot. A backlog that a slow limit paced in one shard likewise counted as bulk traffic of all shards, and no longer does.

**The same under other holds.** A limit, a throttle, a rule on spawns or plain bulk traffic still suspended siblings. There are now [three windows](../decisions/auditor-limits.md#siblings).

**Tests.** `paused_process_does_not_suspend_a_running_process_of_its_owner`, `held_broadcasts_suspend_no_sibling_that_may_be_running`, `audit_reports_a_withheld_message_beside_the_broadcasts_of_a_paused_sibling` and the three `*_hides_no_withheld_message`. On real nodes the conviction now took 0.5 to 1.0 s in three runs, on a loaded machine.
