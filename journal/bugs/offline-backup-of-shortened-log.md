# A backup of a stopped network took a shortened log for a whole one

**Found by** an independent model tester of the operator's tools.

**How it showed.** A stopped node lost its newest write-ahead log file. `backup` exited 0, and a restore lost 197 of 345 assignments.

**Cause.** Without a leader, nothing was compared with the positions beside the key.

**Fix.** `backup` exits 3 if a log ends before its saved position. `--allow-incomplete` still copies it.

**Tests.** `rollbacks::backup_of_a_stopped_network_refuses_a_shortened_log`.

**Cost.** None. The positions lag by up to a second, so a loss of only that second is not noticed.
