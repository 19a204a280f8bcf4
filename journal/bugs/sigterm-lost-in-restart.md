# A worker dropped a SIGTERM during its restart

An independent model tester of the operator's tools sent SIGTERM to a scheduler while it saved the registry for its restart after a recovery. The scheduler kept running.

**Cause.** Tokio's handler still consumed the signal after the node had stopped waiting for it, and `execve` discarded that notification.

**Fix.** The first step of a restart makes the handlers of SIGTERM and SIGINT exit the process.
That first fix missed a signal that arrived with the halt, or between the halt and that step, as its author saw by reading. The handlers now also set a flag, which that step then checks.

**A second cause.** A second model tester signalled twelve workers when the first logged its restart. With the flag, 3 of 1,440 kept running, against 20 of 360 without it. Another
thread can accept the signal, and `execve` ends that thread before its handler runs. Those three cases were not traced, but an injected delay of the handler has the same effect.

**Its fix.** `veract node` first starts one thread for both signals, and blocks them in all others. A restart joins that thread, and then unblocks them in the caller of `execve`.
A signal is thus handled before that call, or stays pending across it and ends the new program. A first attempt unblocked them one step earlier, and the test showed that the logger's timeout thread then inherited that mask.

**Cost.** Two more direct dependencies, `signal-hook` and `libc`, one idle thread and one `unsafe` block. No format changed.

**Tests.** `worker_exits_on_a_sigterm_during_its_restart` raises the signal inside the call of `execvp`, and
`signal_between_a_halt_and_the_restart_exits_the_process` before the first step.
`worker_exits_on_a_sigterm_that_another_thread_could_accept_during_its_restart` suspends any other thread that accepts it.
