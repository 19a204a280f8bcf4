# Lost modules and processes counted towards an owner's limits

**Found by** an independent model tester of recoveries.

**How it showed.** An owner reached its limits after the backup. After the restore it had no process, and could neither upload nor spawn.

**Cause.** The records that a recovery takes from the registry files raise both counts, and the recovery's own record lowered neither.

**Fix.** That record subtracts each missing module from its uploader, and resets the process counts, which compute units then report again.

**Tests.** `lost_modules_and_processes_count_towards_no_limit`, `recovery_subtracts_each_lost_upload_once_from_its_owner`.

**Cost.** Until that report, each shard applies an owner's process limit and rate on its own, as after a new limit.
