# A dry run fired a timer that a deferred message cancels

An independent model tester of the VM found this in the change that introduced `arrival_order`, before its release.
In a pause, a signed dry run showed the event of a timer that never fired.

**Cause.** Dry runs used the older rules, which ignore the arrival queue.

**Fix.** With that queue, a dry run gives `deferred` and fires nothing.

**Test.** `dry_run_fires_no_timer_while_messages_are_deferred`.

**Cost.** A dry run shows no output while messages are deferred.
