# Robustness checks

An independent check of parsers, limits, input files and overload. Every figure is one run at idle
scheduling priority, on a shared 32-core virtual machine with a load average of 30 to 190.

## Fuzzing

libFuzzer with debug assertions and no sanitizer ([targets](../../fuzz/README.md)), on the code before the
fixes below. No run found a fault in the product.

| Target | Seconds | Inputs |
| --- | --- | --- |
| `frame` | 661 | 5,161,114 |
| `live_frame` | 613 | 4,295,492 |
| `proof_file` | 611 | 5,213,849 |
| `bundle` | 661 | 1,182,698 |
| `module` | 721 | 247,429 |

Four earlier runs stopped on faults of the targets. wasmi overflowed its stack under instrumentation. The
oracle knew neither slot 0 nor one seed's message. A changed, unsigned registry version made a fraud proof
convict without revoking its checkpoint; that verdict is true, and the full proof can still revoke it.
Mutations cannot sign, so validly signed false data remains the simulator's job.

All five ran again on the node code of `3c8743b`, for 601 s each, without a fault in the product: 6.7, 4.3, 4.9, 1.6 and
0.2 million inputs, in the table's order. `live_frame` first stopped on a fault of the oracle, which required a valid signature
on every relayed result. Schedulers relay results unverified, so an injected invalid batch tripped it. The oracle now
accepts exactly the parts of injected batches; `crates/sim/tests/simulation/relay.rs` tests both sides.

## Faults found

About 50 requests at and far above the [limits](../../docs/limits.md) went through HTTP, and through the
command line, mostly under caps of 1 GB and 20 s. The nodes had no cap. Queue and buffer limits were not
driven one by one. Rows without a figure come from reading the code.

| Fault | Fix |
| --- | --- |
| 40 stalled request bodies made a gateway refuse all submissions, and 220 all small reads | Bodies are charged as they arrive |
| The bundle of a 500 MB process took a storage node to 873 MiB | Limits on memory, log and fuel: 209 MiB in the same run |
| An 8 MB batch decoded to 2.7 million items in 1.0 s | Refused in 6 ms |
| An inventory of two billion nodes ran past 20 s | Refused in 30 ms |
| An endless trace row, a 1.9 GB proof file and 32 MB of TOML aborted the command | Errors; the last two have no regression test |
| A trace's unquoted `1,200` was read as 1 | Extra fields are refused |
| Compilation shared threads with signature checks and slow messages | Pools for quick and for slow modules |
| The module cache counted file bytes, and a module can occupy 200 times that | It counts code and data, and drops idle instances |
| Scattered stores cost a turn only their fuel | A charge per chunk, and a smaller budget for large memories |
| Expensive reads could fill the read pool | A pool of their own |
| Each process list scanned all heads | A ranking is reused for 5 µs per head |
| Watch lists and registry updates had no bound | 4,096 items; pages |

A lower bound on compile cost was rejected, because 8 MiB of ordinary code needs half of the present one.
The new pools were tested for routing, not timed. One fault remains: 8 MiB of TOML that is one array of four
million numbers needs more than 1 GB to parse.

## What held

- 3,000 idle connections, 3,000 unfinished handshakes or 2,000 unfinished HTTP headers left a settled send
  at 0.12 s or less.
- An unregistered key could neither start a node nor remove one from the command line.
- In the simulator, a storage tier that restarts on full disks passes the gate with its reserve. With no
  free byte, it recovers once space is freed.
- Of 106 saved forms of inventory, genesis, key and node files, 66 gave the same result and 40 an error that
  names the cause. Of 66 forms of a trace, 44 did and 22 were refused. Semicolons and tabs are now accepted.

## Overload

This check failed; [overload.md](../decisions/overload.md) continues it. Eight nodes shared one core, and ran
`bench market --processes 2000 --timeout 90`. Neither build had the fixes above.

| Build | Offered per second | Settled per second | Bids not settled | Peak memory, all nodes | Audit |
| --- | --- | --- | --- | --- | --- |
| First | 8,000 for 60 s | 7,914 | 0 | 2,423 MiB | Passed |
| First | 15,000 for 8 s | 9,653 | 0 | 1,714 MiB | Passed |
| First | 29,000 for 25 s | 2,918 | 54% | 3,662 MiB | Passed |
| Second | 15,001 for 8 s | 11,086 | 0 | 1,647 MiB | Passed |
| Second | 33,259 for 25 s | 162 | 98% | 3,563 MiB | 509 violations; the 100 listed were missing deliveries |

Those deliveries were late, not lost: restarted on five cores, the same data passed an audit of 596,193
slots with none in flight. Memory was still rising below capacity too, so these runs do not show its bound.

In a repeat of the third row, schedulers watched 56,644 cascades, and there were 29 elections in 48 s.
Deliveries had priority only inside a full proposal, so new bids competed with unfinished cascades. Idle
priority probably added pauses of its own.
