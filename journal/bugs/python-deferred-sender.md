# Python named a paused process as the sender of a message that it had received

**Found by** an independent model tester of the clients, whose indexer credited a deposit to the bank.

**Cause.** The slot that runs a deferred message holds the process's copy to itself. Python's `Entry` omitted the original sender, which the other interfaces give.

**Fix.** It has `deferred_from`.

**Test.** `test_deferred_copy_names_its_sender`.
