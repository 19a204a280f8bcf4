# Python aborted at exit, and died of a guest's trap

**Found by** two independent model testers of the clients.

**How it showed.** With a daemon thread in `read_log`, 43 of 90 exits ended with SIGABRT. After `faulthandler.enable()` between two replays, a trapped message gave SIGSEGV.

**Cause.** Records ran their `__init__` below Rust frames. A thread can yield the GIL in bytecode, and an exiting interpreter then calls `pthread_exit`, whose unwinding aborts at such a frame.
Wasmtime installs its signal handlers once, and `faulthandler` replaces them.

**Fix.** The native module fills a record's slots itself, and Python reads a signer's `public_key` before the call. Each replay puts Wasmtime's handlers back.

**Rejected.** An `atexit` hook that stops other threads would block any later hook that joins one. Explicit checks instead of signals need another memory layout than the VM's, which relies on page protection.

**A second tester** still got aborts, from a finalizer that the collector started while a page was built, and from a path's `__fspath__`. The collector is now off while values and exceptions are built,
and a thread that is ended in `__fspath__` blocks instead of unwinding.

**Limits.** Before Python 3.12, the conversion of an argument can still start the collector. A handler that is replaced during a replay is not put back before the next one.
`faulthandler` reports a real crash only if it was enabled before the first replay.

**Cost.** On a heavily loaded machine the reading thread took 3.6 to 4.3 µs for each log entry in a development build, and 3.3 to 3.7 µs in the earlier release build.

**Tests.** `test_records_are_built_without_bytecode`, `test_collector_runs_no_finalizer_below_the_native_module`, `test_interpreter_exits_beside_a_thread_that_converts_a_path` and `test_replay_of_a_trap_survives_other_signal_handlers`.
