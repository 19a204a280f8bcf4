# Costs of single components

These figures were current at `6c43a3e7`. Most were measured on earlier builds. Each section has its command and machine.

## Replication

| Measurement | Simulated: 0.2 ms round trip, 0.3 ms fsync | Real processes, idle lane, 3 runs |
| --- | --- | --- |
| Five nodes ready after the last one starts | 26 ms | |
| Killed leader replaced | 23 ms | 28 to 32 ms |
| Paused leader replaced | 455 ms | 415 to 435 ms |
| Gap between certificates during a transfer | 1.4 ms | |
| Three regions; that of the leader is lost, and the others are 140 ms apart | 890 ms | |
| 100 replicas, 3 ms round trip, leader on the small side of a 60 to 40 split | 467 ms | |

Simulated figures come from `cargo test -p veract-replication -- --nocapture`, or for the regions from the simulator, and exclude CPU time.
Real figures run from the signal to the successor's `became leader` log line, on `veract cluster up`
with the development profile on a shared 32-core virtual machine.

## Storage engine

```sh
cargo bench -p veract-log-store --bench store -- --directory /tmp --entries 4000000 --reader-threads 8
```

Four lanes, 200,000 processes, synthetic market entries of 211 bytes in blocks of 300, offered at
600,000 entries/s, with one maintenance thread. The machine is a 32-core AMD EPYC VM with ext4 that
was running other work (load average 35 to 48). Reads come from the page cache. Three runs:

| Measure | Best | Worst |
| --- | --- | --- |
| Entries/s, including the last maintenance | 514,000 | 477,000 |
| Append and sync, p50 | 0.93 ms | 1.0 ms |
| Append and sync, p99 | 4.6 ms | 24 ms |
| CPU per entry: append, sync and maintenance | 1.87 µs | 2.13 µs |
| Stored bytes per entry, with indexes, without reusable WAL space | 145 | 145 |
| Peak memory while writing | 589 MiB | 673 MiB |
| Restart with 59 MB unsealed | 426 ms | 540 ms |
| 50,000 slots of a process with 20% of its lane | 41 ms | 59 ms |
| 20.7 million slots of it on 8 threads (200,000 distinct) | 2.8 s | 3.2 s |
| One slot of a process with 1% of its lane | 3.8 µs | 5.8 µs |
| Whole history of a quiet process | 71 µs | 128 µs |
| Lookup of an absent message id | 27 µs | 53 µs |
| Put / get of 64 MiB in 4 KiB objects | 709 / 146 ms | 780 / 189 ms |

### One follower of 1,000 nodes

```sh
cargo run --release -p veract-storage --example follower_replay -- --directory /tmp --duration 8
```

It generates the market's pushes for 20 lanes and 400 schedulers at 60,000 messages/s, with 1.46 messages per proposal, and
replays them on one thread, without sockets or TLS. A message takes 369 bytes on the wire and 344 on disk.
Capacity has the figures of real nodes. With `--opaque` it replays a node that validates no lane.
Three runs of each, on an idle 32-vCPU AMD EPYC machine without AVX-512:

| CPU time per message, µs | Validator | With `--opaque` |
| --- | --- | --- |
| Decoding and hashing | 1.9 to 2.1 | 0.5 |
| Signatures | 6.4 to 7.0 | 1.2 |
| Admission state | 1.2 to 1.4 | 0.1 |
| Write-ahead log | 0.3 | 0.2 |
| Sealing and snapshots | 1.7 to 2.0 | 0.8 |
| Total | 11.5 to 12.8 | 2.8 |

With `--opaque`, a message takes 414 bytes on the wire and 356 on disk.

### Admission state

A **row** is a process's head or a channel's last number. A resident head takes about 350 bytes, a channel 100, and an unexpired client message 110.
Each snapshot moves the idle rows to a file, where one takes 130 or 35 bytes, and under 4 of memory. A lookup there takes at most one read of 4 KiB.

| A row leaves the memory of storage nodes and schedulers | After no entry for |
| --- | --- |
| Normally | 5 to 10 minutes |
| Its shard has over 16,384 resident heads, or 262,144 channels | 30 to 60 s |
| It is among a lane's latest 4,096 heads on a storage node, or has over 64 changes of its controller | Never |

Eviction lags behind a burst: 80 s after 8 million spawns in 88 s, a storage node had 1.7 GB, and after a restart 0.2 ([measurements](../decisions/admission-on-disk.md#measurements)).
A file absorbs the next older one unless that is three times as large. The gauges are `storage_resident_rows`, `storage_row_file_bytes` and `scheduler_resident_rows`.

## Archive

`scripts/measure-archive.py` measures a tier of 11 on one 32-core machine, and `scripts/measure-retention.py` separate machines. The [journal](../measurements/archive-figures.md) has each run.

| Measure | Result | Conditions |
| --- | --- | --- |
| Retained per node and day | 36 to 43 GB on average, about 50 at most | 100 machines at 60,000 messages/s for 28 s, without standbys |
| Stored per byte of large payloads | 2.1 | |
| One old slot, p99; with five disks erased | 30 to 47 ms; 46 ms | Test profile on a busy host |
| `verify --level full` of 2.4 million slots | 1.3 to 1.6 times that of local segments | The same |
| An erased node votes; is ready | After 2 s; after 47 to 56 s | 60,000 messages/s, 3 to 4 GB of history |
| The bids' p99 meanwhile | 16 to 25% higher, and 47 to 57% in the worst second | The same |
| A start at 1.8 GB of history instead of 0.18 | 0.9 instead of 1.1 s, 117 instead of 96 MB, 52 instead of 51 open files | Large messages; test profile on a busy host |

## Virtual machine

`cargo run --release -p veract-vm --example measure`, on an otherwise idle 32-vCPU AMD EPYC virtual machine.
Ranges are the best and worst mean of three runs.

| Work | Time |
| --- | --- |
| Market message, 3 processes | 1.3 to 1.5 µs |
| Market message, uniform over 200,000 processes | 2.8 to 3.7 µs |
| The same on 8 threads with 25,000 processes each, slowest thread | 3.8 to 4.8 µs |
| Market spawn, 1 thread / slowest of 8 | 1.8 to 3.3 µs / 3.7 to 6.7 µs |
| 1,000 sends | 0.19 to 0.23 ms |
| Send of 1 MiB | 0.8 to 0.9 ms |
| Stack overflow | 26 to 31 µs |
| 1,000,000,000 fuel of arithmetic | 0.17 to 0.18 s |
| Compiling the auction module | 29 to 42 ms |

| State size | 1 KiB | 16 MiB | 256 MiB | 1,000 MiB |
| --- | --- | --- | --- | --- |
| Message that changes a random KiB, µs | 1.1 to 1.8 | 1.8 to 3.2 | 3.0 to 3.5 | 2.7 to 3.8 |
| The same, then an abort, µs | 1.7 to 2.8 | 1.7 to 6.6 | 1.9 to 2.4 | 1.7 to 2.8 |
| Growth for a 200 kB send, then an abort, µs | 23 to 26 | 27 to 33 | 23 to 30 | 22 to 40 |
| Query, µs | 0.9 to 1.3 | 0.9 to 1.1 | 0.9 to 1.2 | 0.9 to 1.5 |
| Fork and drop, µs | 0.03 to 0.05 | 0.3 | 3.6 to 4.1 | 14 to 16 |
| Root and export after changing 3 KiB, ms | 0.02 to 0.03 | 0.08 to 0.15 | 0.21 to 0.66 | 0.46 to 0.56 |
| Restore from objects in memory, ms | 0.02 to 0.03 | 17 to 24 | 275 to 340 | 1,030 to 2,450 |
| First call after a restore, ms | 0.003 to 0.004 | 13 to 17 | 167 to 219 | 576 to 758 |

### Compilation

Every module that storage holds is compiled within **1.5 GiB and 30 s**, by the measurements below. An estimate of
Cranelift's work selects the class. The class changes no result.

| Class | Modules | Compiler | Threads | Worst time | Worst peak |
| --- | --- | --- | --- | --- | --- |
| Quick | Up to about 200 kB of optimized code | Cranelift | 4 | 1.1 s | 329 MiB |
| Slow | Up to about 1 MB, with functions of up to about 40 kB | Cranelift | 2 | 20 s | 580 MiB |
| Baseline | All others | Winch, whose code runs slower | 2 | 6 s | 1,221 MiB |

Modules that differ only in their data and custom sections, as JavaScript processes do, share one compilation. Compute units and verifying clients
run a slow module on Winch until a background thread has compiled it with Cranelift.

Quick modules have one pool and the others a second. Each pool compiles one module at a time.
`cargo run --release -p veract-vm --example measure -- compile` compiles 22 expensive function shapes at the
largest size of each class. The figures are from one run on a busy 32-vCPU machine.

V8 compiles the largest uploads of those shapes in at most 2.6 s and 450 MiB with its baseline compiler (Node 20,
four threads). Its optimizing compiler works in the background on functions that run often. Forced on every
function, it took up to 1.6 GB, and more than 100 s for five shapes.

## Memory at the limits

`crates/cli/tests/limits` runs eight nodes with `compute_memory_mib = 512`, and stops at a cap on each node's
resident memory and on time. Run it with `cargo test -p veract --test limits -- --include-ignored --nocapture`.
The figures are the highest peak of any node in one run on 32 cores. They include freed memory
that the allocator has not returned, and grow with the thread count.

| Load | Peak |
| --- | --- |
| Payloads, lists, outboxes, fuel, stack, expiry, modules, headers and bodies, below and far above their limits | 233 MiB |
| Cascades of 65,535 and 262,143 messages | 135 MiB |
| 8,000 idle clients, 3,000 unfinished handshakes and 3,000 idle HTTP connections | 84 MiB |
| 12 million watched cascades | 392 MiB |
| 64 connections that repeat frames of 30 MiB | 1,330 MiB |
| 400 connections that request 8 or 16 MiB and read nothing | 670 MiB |
| 200 unread HTTP downloads of 8 MiB | 372 MiB |
| 150 unread subscriptions with events of 20 MB | 924 MiB |
| 24 submissions and 64 dry runs over HTTP, each with 16 MB of output | 1,750 MiB |
| Bundles of a process with 59 and 352 MiB | 1,480 MiB |
| One process with 977 MiB | 2,788 MiB |
| 64 processes with 128 MiB each, spawned, read and written together | 2,707 MiB |

## Simulator runs

Measured with `signature-cache`, on AMD EPYC virtual machines of 8 cores that each ran a range of the seeds.

| Run | Build | Result |
| --- | --- | --- |
| Seeds 0 to 9,999 | `449228b` | All pass, and together reach every counter. |
| `--three-regions`, seeds 3,000 to 3,299, on one machine | Just before `449228b` | All pass. |
| `--full-size`, seeds 1 and 2: 400 + 500 + 100 nodes | Before `e729916` | Both pass, with about 1,140 client messages each. Seed 2 took 131 s. |
