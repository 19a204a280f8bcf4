# Traces of guests

## Problem

A guest's developer saw a bare `trapped` for lack of memory, no location for lack of fuel, nothing for `println!`,
a panic text cut before its reason, and only the name of a refused import. Scenarios could not let a timeout beat a reply.

## Choices

**Replay, not recording.** Execution is deterministic, so nodes keep nothing. A second VM compiles the module with more
instrumentation and runs the one slot. That also works for processes that 0.1.0 spawned.

| Log lines through | Verdict |
| --- | --- |
| A host function | Needs a VM version and both implementations, and does not capture `println!`. Not built. |
| An SDK macro around an empty `write_output` | Needs no names, but people type `println!`. Not built. |
| **Hooks on functions, found by name** | No change to the ABI or the SDK. Chosen. It depends on names in Rust's standard library, so `scripts/test-debugging.sh` checks it with the pinned compiler. |

The first hook was only on the formatter's adapter, on the guess that a call through a vtable is never inlined. With
LTO, a module's only `println!` of a constant bypasses it, and that is the first thing anyone tries. `StdoutLock::write_all`
is now preferred. A lone constant `eprintln!` is removed by the compiler, so nothing can show it.

A `--symbols` option for stripped modules was dropped: the stripped and unstripped builds of one project differ from
byte 248, so their function indexes cannot be trusted to match. New projects keep their names instead (9.7 kB of 50 kB).

**Counters, not samples.** Each fuel charge also adds to a counter in the control memory, so the rows sum to exactly the fuel
used, which a test checks on generated modules. A host call at each entry and exit would have given whole call trees; it was not
timed. 2 × 10^9 fuel of formatting took 1.0 s in `veract test`, against 0.5 s in 0.1.0 (single runs, busy machine).

**Out of memory is inferred** from a refused `memory.grow` before the failure. Aborting in the SDK's allocator would name it on
the network too, but would break `try_reserve`.

**Races choose events, not delays.** Before each delivery a seeded coin lets the earliest reachable timer fire. A random delay
would need a distribution that fits each program's timeouts.

## What a trace holds

A trace makes a guest about twice as slow, and nodes record none. In Rust, `Verifier::debug_slot` and `debug_query` return one, and so does `Harness::take_trace`.

| JSON key | Content |
| --- | --- |
| `status`, `fuel_used`, `output`, `timers`, `events` | The slot's result |
| `calls` | Each transaction that logged or failed: `handler`, `log_lines`, and `failure` with `cause`, `hint` and `backtrace` |
| `functions` | `function`, `call_count`, `own_fuel`, and `total_fuel` with callees but without host calls |
| `is_truncated` | The trace exceeded 1 MiB of log lines or 1,000 calls |

A failure is **out of memory** if `memory.grow` was refused earlier in its transaction. The network reports only its
status, usually `trapped`.

The optimizer removes a module's only `eprintln!` if its text is constant. A JavaScript failure has the error's own stack instead of a backtrace, and its fuel has one row.

In a scenario, a timer runs 1 µs after its wake time, and extends its step by that if it sets another. So a step fires 500 timers for the current time beyond its duration. A step that delivers more than 250,000 messages is an error.
