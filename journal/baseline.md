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
