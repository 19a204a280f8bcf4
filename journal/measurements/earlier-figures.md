# Figures of earlier builds

Until `6c43a3e7` the manual had three pages of figures and a speed section on eight more, from about ten builds. It now has
[one page](../../docs/performance.md). This entry keeps the figures as they stood, with their methods.

## Performance on one machine

At the exchange's load of 60,000 messages/s, a ten-hop bid settles in 33 to 37 ms at p50 and 48 to 50 ms at p99. The cluster
saturates at about 260,000 messages/s, and one auction at 75,000 to 93,000 slots/s. Scale covers 1,000 nodes.

### Method

```sh
cargo build --release -p veract
scripts/measure-one-machine.py target/release/veract --skip-audit   # about four minutes
```

The machine is a 32-vCPU AMD EPYC virtual machine with 125 GiB of memory and one virtual disk. It runs only the 14 nodes
of the standard cluster and the load generator. Its host has other tenants.

Each load is `veract bench market --no-auditor ARGUMENTS`, with default settings, a new seed and no warm-up. The default load has 200,000
processes and 60,000 messages/s, of which 3,000 go to one process. Benchmarks defines the workloads and the figures.
Cells list the runs in order, and times are in ms. Every bid settled.
The build is commit `8a63ef41`, and `f0dafd40` for rows with a ¶. Those, the standard loads and the large state passed their audits, and the other loads skipped theirs.
A † marks runs in which the virtual CPUs waited 9 to 26 s for the host. A ‡ marks rows from `dfb8b6c` that were not measured again, and a § audited ones from `1f671c87`.

### Figures

| Load and arguments | Figure | Runs |
| --- | --- | --- |
| Standard: `--duration 15` | Settlement p50 ¶ | 37, 36, 33 |
| | Settlement p99 ¶ | 50, 48, 48 |
| | Settlement p99.9 ¶ | 58, 58, 98 |
| | CPU time per message, µs ¶ | 205, 205, 192 |
| | Memory of all nodes, GB | 5.9, 5.8, 5.8 |
| The same with the auditor, as by default, on the nodes' disk | Settlement p50 / p99 | 34 / 49, 39 / 57, 35 / 50 |
| | Settlement p99.9 | 85, 150, 61 |
| | CPU time per message of the nodes; of the auditor, µs | 187, 210, 194; 13, 14, 13 |
| Overload: `--rate 400000 --duration 10` | Settled messages/s ¶ | 258,000, 254,000, 266,000 |
| | CPU time per message, µs ¶ | 91, 92, 89 |
| | Memory of all nodes, GB | 9.8, 9.9, 9.7 |
| Tenfold overload: `--rate 600000 --duration 20` ‡ | Settled messages/s | 215,000, 219,000, 225,000 |
| | Settlement p99 | 35,285, 34,900, 33,296 |
| `--fault kill-scheduler --fault-at 4 --duration 8` | Worst second's settlement p99 | 161, 289, 172 |
| The same with `pause-scheduler` | The same | 510, 516, 530 |
| The same with `kill-storage` | The same | 150, 131, 154 |
| `--fault kill-compute --fault-at 3 --duration 10` | The same | 106, 97, 103 |
| `--fault kill-committee --fault-at 3 --fault-duration 4 --duration 18` | The same | 1,812, 1,568, 1,750 |
| `--fault kill-all --fault-at 5 --fault-duration 1 --duration 22` | The same | 3,771, 3,950, 3,811 |
| | Seconds from the restart until p99 stays within 1.5 times normal | 13, 4, 7 |
| Bursts: `--burst-factor 3 --duration 10` | Settlement p99, without the hot process | 181† |
| Queries: `--query-rate 100000 --duration 3` | Query p50 / p99; none fails | 18 / 94† |
| | Settlement p99 | 207† |
| Cold processes: `--cold-auctions 20000 --duration 10` ‡ | Settlement p99 of the bids to them | 228, 176, 106 |
| | Settlement p99 of other bids, without the hot process | 200, 161, 98 |
| A state of 512 MiB loses two members after a burst of writes: `bench state --phases 10:15,40:8,10:10 --fault kill-committee --fault-at 24 --timeout 120` § | Worst second's settlement p99 | 6,854, 8,332 |
| 33 nodes in three regions, of which one is cut off: `scripts/measure-regions.py BINARY --rate 12000 --seconds 10 22 44` § | The others' worst second at the loss; at the return | 1,720; 1,705 |
| The same with `--region 0`, which had the leaders of the cuts and of the control lane § | The same | 2,856; 2,414 |

Three runs of `veract bench replay --slots 2000000`, with a warm page cache, found no violation. They wrote the auction's log in 22 to 27 s and restarted every
node in 3.1 to 3.6 s. The first read on an empty compute unit took 22 to 210 ms, the slowest historical read 136 to 257 ms, and the slowest
segment verification 158 to 201 ms. Full verification took 1.3 to 1.6 s and up to 542 MiB. Verification has the verifier's other figures.

### Limits

The long runs behind the first item were made on `18840e1` or earlier.

- **Memory grows slowly with the history.** At the standard load all nodes held 6.5 GB after 30 s, 7.5 GB after 60 s and 7.8 GB after 150 s, in one run.
  At a tenth of that load and of its processes, they grew by 3% in the second half of 30 minutes. Storage describes the state that grows.
- **A restart of every node under load costs seconds.** After 150 s of the standard load and 1 s of outage, the worst second's p99 was 6.9 s, and p99 was normal 12 s after the restart. 20,000 idle auctions that then got bids
  within 4 s raised the others' to 129 ms, and an old result took 12 ms of CPU time. That is one run (`restarts-with-local-states.md`) §, with `--fault kill-all --fault-at 150 --fault-duration 1 --cold-auctions 20000 --cold-history 10 --cold-at 172 --duration 180 --old-results 1000`.
- **Three of five compute units do not carry 70% of the saturating load.** At 175,000 messages/s, the backlog of such a loss (`committee-loss.md`) for 8 s delayed bids by 15 s, and by 19 s after the units had returned §.
- **Small batches cost CPU time.** A message takes twice as long at the standard load as at saturation.

The journal has earlier versions' runs (`one-machine.md`), with the targets and the causes of the misses, and a comparison with `18840e1` (`cost-of-correctness-fixes.md`).

## Scale

At 1,000 nodes and 60,000 messages/s, a bid settles in 146 ms at p50 and 349 ms at p99. Under overload these machines carry 260,000 to 400,000
messages/s, and bids time out. The loss of a region can delay the others' bids by half a minute.

### Set-up

| Item | Value |
| --- | --- |
| Storage | 100 nodes, each on its own 4-core AMD EPYC virtual machine without AVX-512. Each message is stored on at least 51. |
| Schedulers and compute units | 400 and 500, with 4 and 5 on each of 100 such machines. 40 and 120 are active. |
| Load | `veract bench market` on 22 more machines, without warm-up, and one auditor |
| Build | Release, `86881ea2`, with default settings, `archive_delay_seconds = 5`, and larger socket buffers |
| Round trip | 2 ms when idle |
| A quarter | 25 and 25 machines with AVX-512, and 6 generators. *Three regions* puts a third in each of three sites, 60, 80 and 140 ms apart, with 6 lanes. |

Traffic passes through user-space tunnels, which take a third to a half of the CPU time in use. Hosts are shared: a machine
may lose two cores to its neighbours, and such machines set the p99. Each row is one run.

```sh
veract network init inventory.toml --out network    # with admission = "open"; then start the nodes: see operations.md
scripts/record-machine.py 7401 --peers HOST... > samples.jsonl &    # on each machine, with its nodes' HTTP ports
veract bench market --network network/network.toml --processes 200000 --rate 60000 --duration 30 --timeout 10 \
  --seed 7 --start-at UNIX_TIME --generator-count 22 --generator-index INDEX --with-samples --json > INDEX.json
scripts/merge-reports.py *.json
scripts/report-phases.py */samples.jsonl.xz --period START END      # after xz; phases, CPU time and the slowest machines
```

### Latency

| Load | Settlement p50 / p99, ms | Audit |
| --- | --- | --- |
| 60,000 messages/s for 25 s | 146 / 349 | None |
| 300,000/s for 60 s, with 15,000/s to one process | 452; a tenth of the bids timed out after 10 s | None |
| 600,000/s for 30 s | 2,286; a quarter timed out after 15 s | Failed, because assigned bids were still unsettled 15 s later |
| A quarter: 150,000/s for 10 s | 181 / 572 | None |
| A quarter: 200,000/s for 10 s | 333; nearly half timed out after 10 s | None |
| A quarter in three regions: 30,000/s | 648 / 1,370 | Passed |

At 60,000 messages/s, 42% of a bid's time is spent in the network, 29% in its one commit, and 22% in waits for proposals and blocks. The least time on this network is 42 ms.

### Resources

| Median machine at 60,000 messages/s | Validator | Lane leader | Schedulers and compute units |
| --- | --- | --- | --- |
| Cores in use, of 236 in all | 1.2 | 1.5 | 1.0 |
| Sent, MB/s (worst machine) | 24 (44) | 9 (13) | 2 (12) |

Archive has the disks' growth.

### Failures

Each of three regions was cut off in turn for 15 s, at 30,000 messages/s. The figures are the worst second's p99 of the other regions' bids.
The isolated region's bids wait for its return.

| Age of the network | Loss | Return |
| --- | --- | --- |
| 17 s | 5.3 s | 2.4 s |
| 62 s | 12 s | 6.3 s |
| 107 s | 32 s | Within that delay |

Substitutes have their shards within 3 s. They then load tens of thousands of processes from their logs, at about 1,000 per second.
Failures of single nodes are measured only on one machine.

### Bottlenecks

| Load | Limit |
| --- | --- |
| From 300,000 messages/s | The storage machines, each of which receives every message. They use 3 of 4 cores, and a cut's votes take 211 ms instead of 10. |
| About 15,000 messages/s to one scheduler | Its machine |
| About 300,000 messages/s | One auditor of 4 cores. Several divide the lanes. |

The journal (`time-at-full-size.md`) has each phase's time, the causes of these limits, and a prototype that carried 600,000 messages/s on faster processors.

## Interface performance

```sh
cargo bench -p veract --bench operations            # about a minute
cargo bench -p veract --bench operations -- Trace   # the rows whose name contains "Trace"
```

The benchmark starts the standard cluster and runs one kind of operation at a time. The figures are from one run
of a release build, on an otherwise idle 32-vCPU AMD EPYC virtual machine with one disk.

The Rust client and the command verify every answer. HTTP times include the gateway's verification, but
not the caller's. Command times include process start, TLS handshakes and loading the registry. States are
in memory; performance covers cold reads and the main load.

### One operation

"Send" and "Spawn" end at the assignment. Each cascade stays in one process. A cell repeats for 200 ms, and
at least three times.

| Median time in ms | Rust client | HTTP | Command |
| --- | --- | --- | --- |
| Send, until a log subscriber has it | 3.4 | 4.0 | 3.8 |
| Spawn | 2.8 | 3.0 | 14 |
| Send 32 B | 2.8 | 3.0 | 11 |
| Send 1 MiB | 24 | 29 | 36 |
| Settle 32 B | 2.9 | 3.0 | 11 |
| Settle 1 MiB | 23 | 31 | 38 |
| Settle 10 hops | 12 | 12 | 22 |
| Settle 100 hops | 123 | 123 | 133 |
| Settle a fan-out of 40 | 6.0 | 6.0 | 13 |
| Settle a fan-out of 4,000 | 77 | 91 | 117 |
| Settle a tree of 32,767 | 549 | 723 | 671 |
| Settle a trap | 2.9 | 3.0 | 9.4 |
| Settle a trap, 256 MiB state | 2.9 | 3.0 | 11 |
| Settle a write, 256 MiB state | 2.9 | 3.0 | 10 |
| Query | 0.5 | 0.5 | 9.4 |
| Query after a write | 0.7 | 0.8 | 9.9 |
| Query after a write, 256 MiB state | 0.7 | 0.8 | 11 |
| State root after a write | 0.6 | 0.8 | 11 |
| State root after a write, 256 MiB state | 35 | 0.8 | 11 |
| Log after a write | 1.5 | 1.8 | 14 |
| Log of 10 entries | 0.3 | 0.5 | 12 |
| Log of 10,000 entries | 17 | 27 | 62 |
| Log of 100,000 entries | 92 | 271 | 338 |
| Log of 32 entries of 1 MiB | 93 | 489 | 297 |
| Trace a fan-out of 40 | 1.8 | 2.0 | 13 |
| Trace a fan-out of 4,000 | 23 | 39 | 57 |
| Trace 10 hops | 7.1 | 6.9 | 18 |
| Trace 100 hops | 72 | 70 | 76 |

The Rust client runs first, so its state roots at 256 MiB include the first ones, which hash the whole state.

### Many operations

Each row addresses one shard. Messages are signed beforehand and count when they are settled. A stream has a
capacity of 4,096; HTTP uses four connections with batches of up to 1,024 messages or 4 MiB.

| Completed per second | Rust stream | HTTP |
| --- | --- | --- |
| Spawns | 59,817 | 55,952 |
| Messages of 32 B | 93,345 | 66,615 |
| Messages of 16 KiB | 6,228 | 4,686 |
| Messages of 1 MiB | 127 | 60 |
| Traps | 82,578 | 66,979 |
| Cascades of 10 hops | 8,782 | 6,912 |
| Cascades with a fan-out of 1,000 | 84 | 77 |
| Queries, 64 at a time | 57,350 | 25,840 |

### Choosing an interface

- The command adds a fixed start-up time. Use a stream or HTTP batches for many operations.
- `LogReader::read_page` fetches four pages ahead. Over HTTP, request several slot ranges at once.
- Tracing a stored cascade takes two round trips per level. Submit with `wait` to have the results pushed.

The journal (`interface-performance.md`) has the attempts and the remaining gaps.

## Auditor

`scripts/measure-auditor.py follow --duration 25`, and its other modes, with a release build on an idle 32-core machine that also runs the nodes. The market sends 60,000 messages/s
among 200,000 processes. Ranges span three runs; the journal (`auditor.md`) has each.

| Measure | Result |
| --- | --- |
| CPU and memory | 11.1 to 11.4 µs per message, or 0.7 cores; 1.0 GiB |
| Largest lag | 0.2 to 0.6 s |
| Bids' p99, without and with it | 47 to 62 ms; 54 to 57 ms. The median is 11% higher. |
| Their worst second | 59 to 73 ms; 59 to 116 ms |
| From a kill after 6 million slots until the lag is below 2 s, one run | 5.0 s |
| From the first lie until two or three colluders are convicted | 0.4 to 1.3 s |
| From the first lie until the last true message has its slot, with up to 1,600 displaced | At most 5 s |

Its saves delay storage nodes on the same disk, so give it another.

## Verification

Release builds on 32 AMD EPYC cores, with the cluster on the same machine. The market figures follow a
default `veract bench market` run on an otherwise idle machine. Ranges span three runs of each case.

| Command | Input | Time | Peak memory |
| --- | --- | --- | --- |
| `audit` | Market: 3.8 million slots, 200,000 processes | 3.9 to 4.0 s | 2.9 GiB |
| `verify --message` | Market: three bids on the hot auction, 12 messages each | 0.27 to 0.32 s | 0.1 GiB |
| `verify --message --level full` | The same bids | 0.60 to 0.99 s | 0.3 GiB |
| `verify` | Market: 181,453 slots written at 3,000 messages/s | 0.44 to 0.46 s, or 400,000 slots/s | 0.2 GiB |
| `verify --level segment` | The same log, 14,000 to 15,000 slots | 0.16 to 0.18 s | 0.1 GiB |

Performance has the figures of `bench replay`.

## Runaways and bulk traffic

`scripts/measure-runaways.sh` runs a market of 20,000 messages/s alone and beside a fork bomb, a doubling loop and 1 MiB spam,
then pauses their owners and restarts the network. This is one run of a release build on an idle 32-core AMD EPYC virtual machine.

| Phase | Measured |
| --- | --- |
| The market alone | p99 30 ms |
| From the start of the runaways; all are throttled within 56 s | p99 49 ms; worst second 81 ms |
| A market that starts once they are throttled | p99 55 ms; worst second 195 ms |
| `pause --owner` | No entry after the last command returns |
| Ready after the pause and a restart | 2.4 s |

An owner with 20 ten-hop cascades a second, whose p99 is about 20 ms, had these worst seconds in three runs. The journal (`bulk-traffic.md`) has the method and the causes.

| Beside | p99 |
| --- | --- |
| A fork bomb over all shards | 31 to 46 ms |
| A broadcast of 64,000 messages | 55 to 94 ms |
| 50 client messages of 1 MiB a second, with 20 ms per fsync, where it is otherwise 60 ms | 350 to 500 ms |

## JavaScript processes

The first four rows are three alternating runs of a release build of `eb29c8f8`, on an idle 32-vCPU machine with the standard cluster. The last two are from `1979e585` without link-time optimization, on a loaded one.

| Work | Rust | JavaScript |
| --- | --- | --- |
| `spawn --wait` of the first two new scripts on a cluster; of the next two | | 457 to 537 ms; 242 to 284 ms |
| `veract bench market --rate 20000 --duration 20 --language LANGUAGE`: p50 | 26 to 29 ms | 36 to 55 ms |
| Its p99 | 34 to 39 ms | 86 to 388 ms |
| The memory of its 14 nodes | 4.6 GiB | 10.4 GiB |
| A market message in the harness | 6 µs, 5,400 fuel | 52 µs, 122,000 fuel |
| An idle market process | 1 to 3 KiB | 5 to 35 KiB |

A loop iteration costs about 1,800 fuel, so the default limit allows about a million per message. Write a busy process in Rust.

## TypeScript client

`cargo build && npm run bench` measures one Node 20 process against the standard cluster (dev profile)
on loopback. The host had 32 cores (AMD EPYC), shared with other work at a load
average of about 90. Every rate includes signing and verification.

| Measure | Three runs, per second |
| --- | --- |
| Messages assigned, in batches of 500 with 4 in flight | 8,958; 10,968; 11,083 |
| Messages assigned, one per request with 32 in flight | 403; 723; 760 |
| Auction slots in a `full` verification of 20,005, with the download | 14,743; 14,845; 17,398 |
| Auction slots in a bundle of 19,999 | 18,331; 18,482; 17,998 |

A quarter of the auction's slots carry a client signature.

## Python client

A stream of 32-byte messages settles at about two thirds of the Rust client's rate: a median of 11,400 a second against 16,700, in the dev profile on a 32-core host at a load average of 120.
The examples `measure_stream` in `sdk/python` and `crates/cli` measure that, and the journal (`python-client.md`) has every run.

## Feeds of many processes

On one 32-core machine beside `bench market` at its standard load, a Rust client that follows everything is at most 0.4 to 0.7 s behind, and raises the market's p99 by 11 to 16%. After the load it backfills
202,000 to 271,000 results a second. Both come from `cargo run --release --example measure_feed NETWORK_FILE [SECONDS]`. TypeScript reads 17,800 a
second (`sdk/typescript/bench/feed.ts`). The journal (`process-feed.md`) has the runs, and their effect on the market.

## Upgrades of large states

The process handles nothing during its upgrade. On an idle 32-vCPU AMD EPYC machine with seven local nodes, `veract upgrade` of an `example:stress` with
256 MiB took 0.6 to 1.3 s (nine runs). A neighbour's `send --wait` meanwhile had a p50 of 11 to 15 ms and a maximum of 28 ms, against 10 to 12 and 17 ms before.
Serde states take longer: about 5 s per million accounts.
