# A paused process hid the fraud of its owner's running processes

**Found by** an independent model tester, on real nodes.

**How it showed.** An owner paused a process that held over 32,768 messages. Two units then hid the outbox of a running process of the same owner and group. After 45 s nobody was convicted, and `audited_time` had passed the slot.

**Cause.** The auditor counted undelivered messages by owner and group, but a pause can hold one process. So the running process was suspended until the pause ended.

**Fix.** Paused and running processes count separately, and a new policy counts the messages again. An owner can thus have twice the limit, and more by pausing further processes after they have sent; the excess waits in the store.
A process that a throttle or a rule on spawns holds still counts with the running ones. No fix was tried for that, nor for `audit`, which counted the withheld message as held and exited with 0; its cause is not traced.

**Test.** `paused_process_does_not_suspend_a_running_process_of_its_owner`. On real nodes the conviction now took 0.5 to 1.0 s in three runs, on a loaded machine.
