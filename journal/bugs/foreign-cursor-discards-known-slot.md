# A foreign cursor made TypeScript forget the slots that it had seen

**Found by** an independent model tester of the clients, as a lead.

**How it showed.** After `checkCursor` had refused a cursor of another log, `readLog` returned a lagging replica's last slot, below one that the client had verified.

**Cause.** Every refused cursor counted as a changed history, which discards the process's highest slot.

**Fix.** That slot is discarded only if the log lacks it too.

**Test.** The end of "a lagging replica does not end a log".

**Cost.** One more request after a refused cursor.
