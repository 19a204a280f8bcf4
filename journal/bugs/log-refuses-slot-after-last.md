# `log --from` refused the slot after the last

**Found by** a model tester of the clients.

**How it showed.** A poll with `--from LAST+1` exited with 2, where `results` exits with 0.

**Cause.** The command required the first slot to exist.

**Fix.** It requires the preceding slot, as `results` does.

**Tests.** `log_from_the_slot_after_the_last_is_empty`.

**Cost.** None.
