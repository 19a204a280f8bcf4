# A worker dropped a SIGTERM during its restart

An independent model tester of the operator's tools sent SIGTERM to a scheduler while it saved the registry for its restart after a recovery. The scheduler kept running.

**Cause.** Tokio's handler still consumed the signal after the node had stopped waiting for it, and `execve` discarded that notification.

**Fix.** The first step of a restart makes the handlers of SIGTERM and SIGINT exit the process.
That first fix missed a signal that arrived with the halt, or between the halt and that step, as its author saw by reading. The handlers now also set a flag, which that step then checks.

**Still open.** A second model tester signalled twelve workers when the first logged its restart. With the flag, 3 of 1,440 kept running, against 20 of 360 without it. The probable cause, not traced, is that another
thread takes the signal, and `execve` ends that thread before its handler runs. Blocking both signals in all other threads should close that. It was not tried, and the case has no test.

**Cost.** One more dependency, `signal-hook`. No format changed.

**Test.** `worker_exits_on_a_sigterm_during_its_restart` raises the signal inside the call of `execvp`, and
`signal_between_a_halt_and_the_restart_exits_the_process` before the first step.
