# A command crashed at its exit

Found once by a test of the TypeScript package, on a machine with a load of 90.

**Symptom.** `veract backup` ended with SIGSEGV after it had written the backup. The kernel's log placed the fault in glibc's `pthread_detach`.

**Cause,** by reading. `shutdown_background` tells the runtime's threads to exit, and detaches them at once. `pthread_detach` reads the descriptor of a thread after it has marked it, and that thread may have freed it by then.

**Fix.** Commands join those threads, and wait at most 100 ms for a blocked one.

**Tests.** None: 150 further runs did not repeat it.
