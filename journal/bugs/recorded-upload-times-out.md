# One upload in some thousands timed out on a healthy network

Found by an independent model tester.

**Symptom.** The gateway answered "replica lacks registry version N" after 30 s, although every node had N.

**Cause.** `wait_for_registry` read the version twice. If another thread adopted N between the reads, it waited for a record after N.

**Fix.** Each iteration reads the registry once.

**Tests.** None in the repository: the window is two instructions wide, and nothing can run between them in a test. The tester's script repeats uploads on busy cores.
