# A worker on a full disk exited after a recovery

An independent model tester of the operator's tools ran compute units on full disks. They worked until storage recorded a recovery, and then exited with 3, again after each start.

**Cause.** The cached registry file was the only way to pass the new registry to the restarted program, so a failed write ended the process.

**Fix.** The restarted program inherits the registry in a memory file. The write of the cache may fail, and is retried as at any other time.

**Cost.** Until its disk has space, a worker restarts once after each start. Each recovery leaves one descriptor and one copy of the registry in the process. No format changed.

**Test.** `worker_on_a_full_disk_serves_after_a_recovery`.
