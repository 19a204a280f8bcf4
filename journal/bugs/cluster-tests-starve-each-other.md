# Cluster tests starved each other

**Found by** CI on `fd57fa9`. Eight tests of the `operations` suite failed in one run, at least five of them at a timeout of 90 s. The suite took 300 s; on the same machine and commit it had passed in 63 s.

**Cause.** The test runner starts one test per core, so 32 clusters ran at once, each with thread pools for the whole machine. A second run showed 17,000 threads, up to 1,005 of them runnable, and a load average of 530. It took 178 s and passed, so the failure itself was not reproduced. Two of the tests waited for a healthy status, which a starved node rightly refuses as `node_slow`; the log does not show their status. Other files occupied 94 of the machine's 125 GB of memory in all three runs.

**Wrong guesses.** Process ids (17,000 of 32,768), the disk's reserve (the suite uses 1 GB), and waiting for memory (2 s since the machine's start).

**Fix.** A test takes a permit before it starts a cluster: one per four cores, or per 14 in the black box (`cluster_permits.rs`). No test's timeout, workload, seed or assertion changed. A timeout of `wait_for_healthy_status` prints the last status.

**Cost.** The suites no longer starve their nodes by accident.
