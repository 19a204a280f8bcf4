# What the fixes after `18840e1` cost on the message path

They add an entry flag, a sync mark in the write-ahead log, saved log positions, the order of spawns, and checks of quotas. They were timed only together.

`veract bench market --duration 20` ran on an otherwise idle 32-vCPU AMD EPYC machine, with release builds in turn. Every run kept 59,900 messages/s, settled all 100,000 bids and passed its audit.

| Series | Commit | Settlement p50/p99 in ms, by run | CPU per message in µs |
| --- | --- | --- | --- |
| 1 | `18840e1` | 38.1/51.4, 31.6/38.6, 31.0/38.1 | 349, 343, 342 |
| 1 | `b356f21` | 34.2/43.3, 31.4/38.5, 31.3/39.7 | 347, 345, 344 |
| 2 | `18840e1` | 55.2/103.5, 32.1/40.8, 31.1/38.7 | 321, 337, 339 |
| 2 | `643c211` | 47.6/76.9, 32.0/39.2, 32.0/42.0 | 328, 339, 344 |
| 3 | `86597d0` | 43.4/68.7, 38.4/55.6, 35.0/45.9 | 337, 342, 347 |
| 3 | `fd57fa9` | 36.9/49.2, 35.5/49.3, 36.5/53.4 | 340, 343, 340 |
| 4 | `86597d0` | 43.2/72.6, 35.5/45.2, 34.5/44.1 | 332, 342, 342 |
| 4 | `a40a44d` | 41.5/58.9, 42.7/67.8, 32.8/41.8 | 328, 331, 344 |

The first pair of series 1, 2 and 4, and the second run of `a40a44d`, waited for the host's processors. The median CPU per message is about 1% higher, and the latencies do not differ beyond the runs' spread.

## All fixes together

`18840e1` and `6605493` ran in turn on that machine, three times each: `scripts/measure-one-machine.py` with three loads, and `veract bench replay --slots 2000000`.
Every bid settled, and every audit and `veract demo` passed. Times are in ms unless stated.

| Figure | `18840e1` | `6605493` |
| --- | --- | --- |
| Settlement p50/p99 | 34/56, 32/41, 32/41 | 35/45, 31/38, 32/39 |
| CPU per message, µs | 352, 344, 348 | 351, 348, 350 |
| Memory of all nodes, MB | 5,660, 5,577, 5,565 | 5,687, 5,718, 5,628 |
| Query p99 at 100,000 queries/s | 71, 46, 33 | 47, 35, 32 |
| Worst second when a storage leader is killed | 146, 123, 123 | 121, 105, 143 |
| Writing 2 million slots, s | 22.7, 24.9, 25.5 | 28.2, 30.2, 24.4 |
| Restart of every node after that, s | 4.2, 4.1, 4.1 | 5.3, 5.6, 6.3 |
| First read on an empty unit | 62, 163, 144 | 198, 158, 182 |
| Slowest historical read | 118, 241, 178 | 122, 174, 163 |
| Full verification, s | 1.4, 1.3, 1.4 | 1.4, 1.5, 1.4 |
| CPU time of the whole run, s | 1,477, 1,479, 1,472 | 1,541, 1,522, 1,526 |

The main job costs the same within the runs' spread. A restart takes 1 to 2 s longer, and the whole run 3% more CPU time. Neither was traced to a fix.

The script's other loads ran in the same way against `dfb8b6c`, without audits. Other tenants took processor time: the runs waited for 900, 83 and 114 core-seconds on `18840e1`,
and for 429, 163 and 14 on `dfb8b6c`. So these rows show no difference reliably, although the bursts, the cold processes and the restart of all nodes may have become slower.

| Figure | `18840e1` | `dfb8b6c` |
| --- | --- | --- |
| Overload, thousand messages/s | 184, 236, 250 | 226, 223, 249 |
| Tenfold overload, the same | 112 (137,195 bids unsettled), 225, 222 | 215, 219, 225 |
| Worst second: `kill-scheduler` | 159, 169, 185 | 181, 182, 282 |
| `pause-scheduler` | 508, 510, 500 | 528, 509, 525 |
| `kill-compute` | 176, 131, 134 | 313, 119, 146 |
| `kill-committee` | 2,354, 1,551, 1,895 | 2,192, 1,877, 1,720 |
| `kill-all` | 5,701, 4,135, 4,169 | 4,314, 5,614, 4,697 |
| Bursts, p99 without the hot process | 197, 152, 169 | 196, 220, 165 |
| Cold processes, p99 | 245, 98, 95 | 228, 176, 106 |
