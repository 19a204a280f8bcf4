# A recovery ended the workers whose program file was replaced

**Found by** an independent model tester of recoveries.

**How it showed.** The program file was replaced, as at the start of an upgrade. At the next recovery, all five workers exited with code 3.

**Cause.** A worker executed `current_exe()`, whose path then ends in " (deleted)".

**Fix.** It executes `/proc/self/exe` with its original arguments, and restores its process name. The file at the old path would be
another release, started outside the upgrade's order.

**Test.** `workers_restart_at_a_recovery_without_their_program_file`.

**Cost.** The restart needs `/proc`.
