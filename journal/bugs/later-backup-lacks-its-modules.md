# Restoring a later backup after an earlier one left its modules missing

**Found by** an independent model tester of the operator's tools.

**How it showed.** The network was restored from Monday's backup, and then from Tuesday's, which held a further module. The registry lacked that module:
`dispute export` exited 1 on an honest log, and a guest's spawn got `module_missing`.

**Cause.** The first restore recorded a recovery that declared the module missing. The second repeated that record from `network.registry`, after a log that does hold the blob, and nothing added the module again.

**Fix.** In the block of its recovery, the control leader repeats the upload record of each module that a recovery there declares missing and that the stored log has.
If the policy no longer admits that upload, the module is recorded for the administrator. No format changes.

**Limits.** A module still needs another upload if the recovery's records and these do not fit one block, if the administrator's own module limit refuses it, or if an earlier release made the second restore.

**Test.** `later_backup_keeps_a_module_that_the_restore_of_an_earlier_one_has_lost`.
