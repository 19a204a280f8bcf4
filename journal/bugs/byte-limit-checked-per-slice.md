# A backlog overdrew its owner's byte limit

**Found by** an independent model tester of the core.

**How it showed.** Under `--bytes-per-second 4000`, a process with a backlog sent five messages of 8 kB at a time: 82,660 bytes in 15 s, where the rate, the burst and one slot allow 73,700.
The debt was repaid, unless the committee restarted or moved.

**Cause.** The bucket was checked once per slice, which runs up to 256 KiB of output on the lane's thread and 1 MiB on a worker.

**Fix.** A slice of an owner with a byte limit has one slot. The quotas of runaways and bulk traffic still apply per slice: their rates repay one within seconds, and they affect owners without any limit.

**Test.** `byte_limit_applies_before_each_slot_of_a_backlog`, which counted 14 messages instead of at most 3.

**Cost.** One turn per slot for owners with a byte limit, and one fork per slot if their handlers are slow. It was not timed.
