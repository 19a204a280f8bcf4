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
