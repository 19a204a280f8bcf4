# The baseline

The tag `baseline` is commit `126c8920ebd83e2723de4fe357201fea0600c6ff`, the first version that runs the
whole market. Later versions are measured against it.

`veract bench market`, release build, standard cluster, 200,000 processes, on an otherwise idle 32-vCPU
AMD EPYC virtual machine. Each row is three runs.

| Offered messages/s | Length | Held | Settlement p50 | Settlement p99 | Assignment p99 | CPU per message | Audit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1,000 | 4 s | 998 | 22.5 to 23.3 ms | 31 to 33 ms | 4.7 to 4.8 ms | 3,900 µs | Skipped |
| 60,000 | 10 s | 59,600 | 78 to 79 ms | 107, 107 and 161 ms | 19 to 22 ms | 364 µs | No violation |
| 300,000 | 3 s | 258,000 to 272,000 | 482 to 550 ms | 701 to 907 ms | 121 to 190 ms | 85 to 90 µs | Skipped |

One run of the default 60 s held 59,912 messages/s with a settlement p50 of 115 ms, a p99 of 245 ms
and no violation. Short runs therefore flatter this version.

## Release 0.1.0 against the baseline

`veract bench market --duration 20`: 200,000 processes and 60,000 messages/s, of which 3,000 go to one process.
The tag `baseline` and the release ran alternately.

| Figure | `baseline` | Release 0.1.0 | Target | Result |
| --- | --- | --- | --- | --- |
| Steal, s | 7, 49, 7 | 5, 37, 3 | | |
| Settlement p50, ms | 74, 111, 78 | 28, 46, 30 | | |
| Settlement p99, ms | 160, 244, 191 | 39.6, 101, 41.5 | ≤ 40 | **Met in one of three** |
| Settlement p99.9, ms | 249, 348, 266 | 61, 123, 52 | ≤ 100 | **Met in two of three** |
| Assignment p99, ms | 21, 30, 25 | 7.4, 18, 8.0 | ≤ 10 | **Met in two of three** |
| CPU time per message, µs | 354, 333, 351 | 301, 300, 301 | | |
| Node memory, GB | 12.1, 12.1, 12.2 | 7.7, 7.6, 7.8 | | |
| With `--rate 1000 --duration 10`: steal, s | 0, 11, 11 | 13, 6, 2 | | |
| The same: settlement p50, ms | 18.5, 26.0, 26.9 | 20.7, 17.6, 13.7 | ≤ 15 | **Met in one of three** |
