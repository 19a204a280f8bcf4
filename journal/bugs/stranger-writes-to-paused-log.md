# A stranger wrote to a paused log

**Found by** an independent model tester of the clients and limits.

**How it showed.** 2,000 of 2,000 messages that a stranger marked as `retire` took a slot under the administrator's pause.

**Cause.** A pause exempted a controller's operations, but schedulers did not know the controller, so it exempted those of every sender.

**Fix.** The admission state lists the controllers that a spawn or an earlier controller has named. Only those keys are exempt, and none for
an immutable process. The current controller would need execution, since `set-controller` can be deferred.

**Tests.** `stranger_cannot_write_to_a_paused_log`.

**Cost.** Admission snapshots have version 3, so a storage node rebuilds its own from the blocks at its first start. Each named controller
takes one more item in it.

**Later.** Former controllers got [their own fix](former-controller-writes-to-paused-log.md).
