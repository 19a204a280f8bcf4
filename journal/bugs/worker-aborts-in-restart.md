# A worker aborted in its restart after a recovery

**Found by** `workers_restart_at_a_recovery_without_their_program_file`, once, on an overloaded machine. A scheduler ended with a panic, whose text was deleted with the test's directory. About 100 further runs passed.

**Cause.** It is inferred. While a process is in `execve`, Linux refuses it new threads. A thread that starts one then panics, and the node's hook aborts the process. A test of that mechanism alone shows the abort.

**Fix.** From just before `execve`, any other thread that panics is parked.

**Test.** `restart_survives_threads_that_start_during_it`.

**Cost.** Such a panic is not logged.
