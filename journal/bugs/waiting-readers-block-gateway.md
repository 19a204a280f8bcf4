# Readers of one backlogged process stopped all log reads at a gateway

Found by an independent model tester.

**Symptom.** 40 waiting `readResults` made another owner's `readLog` and `upgradeProcess` fail as overloaded.

**Cause.** Each request reserved 8 MiB of the 256 MiB that results shared with logs, modules and searches, while it only waited for the committee.

**Fix.** Results have a budget of their own, of which one process gets a quarter.

**Tests.** `waiting_readers_of_one_process_keep_out_no_other_request`.

**Cost.** A gateway can use 256 MiB more. It serves 8 pages of one process's results at a time, and further requests wait for up to 2 s. Four backlogged processes can still use up that budget.
