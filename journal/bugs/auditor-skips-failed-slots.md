# The auditor counted slots that it could not execute as audited

**Found by** the developer who fixed its memory budget, with an independent model tester's script.

**How it showed.** Under an `RLIMIT_DATA` of 1.5 GiB it skipped 20 of 64 slots at a peak of 520 MiB. It warned, but `audited_time` passed them, and no fraud in them was found.

**Cause.** Any failure of the host dropped the process until the next save, and its slots for good. The failures came from jemalloc, whose four arenas never unmap, while that limit counts all that is mapped.

**Fix.** Such a slot stays a backlog, which holds `audited_time` back. The auditor saves, frees its states and modules, and retries the slot beside no other large one, with a backoff. That includes a module that does not compile,
since a lack of memory can cause that too. Under such a limit the auditor starts again with jemalloc's `retain:false`, which cannot be set later. It then replayed all 64 slots without a failure.

**Test.** `slot_that_the_host_cannot_execute_is_not_audited_until_a_retry_succeeds`.
