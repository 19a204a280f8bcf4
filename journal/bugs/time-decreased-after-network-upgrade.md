# A guest's time decreased if the network was upgraded in a pause

An independent model tester of the VM found this in the change that introduced `arrival_order`, before its release.
A migration saw a time 3 s later than the next message, which the previous release had deferred.

**Cause.** That copy got its arrival time, although the older queues record no time that could bound a migration's.

**Fix.** Such a copy sees the current time, as under the release that deferred it, or that of the arrival queue. Its arrival still decides which timers precede it.
Holding the migration's time back cannot work, because a stored slot may already have shown a later one.

**Cost.** A message that the previous release deferred can still look late to a guest that compares timestamps. Resume processes before upgrading the network.

**Test.** `time_does_not_decrease_for_a_message_that_an_older_log_deferred`.
