# A throttled runaway ignored its owner's byte limit

**Found by** an independent model tester of throttles and limits.

**How it showed.** Under `--bytes-per-second 2000` a throttled loop stored 26,251, and the owner's other processes waited for that debt.

**Cause.** One flag recorded that a quota had released the process, and it skipped all quotas.

**Fix.** Each quota has its own release and prepayment. A pause or an output rule ends the releases.

**Tests.** `byte_limit_applies_to_a_throttled_runaway`.

**Cost.** Two more bytes in the record of a process.
