# A pause test that counted slots instead of messages

**Found by** an independent model tester, as a timeout of `pause_stops_a_loop_survives_a_restart_and_loses_nothing` in
`cargo test --workspace` on a fresh clone. The same steps through the command line gave more than 8,192 slots in 6 of 280 runs.

**Cause.** The test was wrong, and the system was right. `multiply 12` causes 8,191 messages, and the test waited until the log had
exactly 8,192 slots. A message that is in flight at the pause is deferred: it takes one slot in the pause, and its copy takes another
afterwards. The log then ends above 8,192. In the three runs that were examined, the surplus equalled the deferred messages, and each
message ran once.

**Fix.** The test keeps its workload and timeouts, and now requires that

- the guest's own counter is exactly 8,191 after the log has stopped growing;
- exactly 8,192 slots have the status `success`, and every other slot has the status `deferred`;
- `audit` matches exactly 8,190 deliveries plus one copy for each deferred slot, and holds none.

A lost or repeated message fails all three. The old wait could also pass while a longer log went through slot 8,192.

**Other tests.** No other test has this assumption. Those that pause a process and count its slots have no message in flight at the
pause (`client_commands/pauses.rs`, the TypeScript policy and upgrade tests), or run against the compute units' scripted backend,
which marks no entry as paused.

**Cost.** None in the product. The test waits one second longer.
