273,097 messages/s in 29,085 proposals/s. The nodes' machines use 440 cores, and send 1,494,118 packets/s.

| Phase | Per second | Mean, ms | p50 | p99 | Machines' means: half / 90% / last | Last |
| --- | --- | --- | --- | --- | --- | --- |
| assignment | 23,027 | 295.3 | 128.5 | 4,380.2 | 105.2 / 118.2 / 2,129.7 | scheduler-72 |
| commit | 21,697 | 95.5 | 87.6 | 246.8 | 94.0 / 106.4 / 387.1 | scheduler-132 |
| settlement | 22,352 | 780.6 | 657.0 | 4,606.1 | 550.3 / 646.5 / 2,738.7 | scheduler-72 |
| append_to_certificate | 53 | 41.5 | 40.3 | 97.8 | 41.5 / 41.5 / 41.5 | storage-7 |
| attestation_to_quorum | 251,760 | 14.8 | 6.5 | 258.6 | 10.2 / 16.5 / 112.6 | scheduler-72 |
| block_to_certificate | 2,397 | 82.5 | 79.3 | 241.0 | 81.5 / 87.5 / 94.1 | storage-5 |
| block_to_push | 2,402 | 9.6 | 9.6 | 24.7 | 9.7 / 9.9 / 10.4 | storage-33 |
| inbox_wait | 968,951 | 2.9 | 0.6 | 37.1 | 0.4 / 2.5 / 151.0 | scheduler-72 |
| proposal_to_block | 29,128 | 3.3 | 3.2 | 9.9 | 3.3 / 3.8 / 4.1 | storage-57 |
| proposal_to_receipt | 273,097 | 114.0 | 94.8 | 686.5 | 98.1 / 111.8 / 454.3 | scheduler-72 |
| push_to_applied | 100,013 | 3.1 | 0.9 | 43.9 | 1.3 / 6.2 / 82.9 | storage-58 |
| push_to_second_signature | 1,000 | 9.1 | 8.0 | 41.5 | 8.0 / 12.1 / 15.9 | storage-5 |
| quorum_to_proposal | 251,760 | 8.8 | 6.7 | 42.9 | 7.7 / 9.1 / 32.4 | scheduler-72 |
| submission_to_proposal | 23,314 | 215.7 | 7.5 | 4,324.5 | 7.7 / 8.7 / 2,127.2 | scheduler-72 |
| unit_outbox | 607,439 | 0.2 | 0.5 | 1.0 | 0.0 / 0.3 / 2.7 | scheduler-132 |
| unit_result | 529,756 | 1.1 | 0.5 | 21.8 | 0.2 / 1.9 / 73.5 | scheduler-132 |
| network round trip |  | 8.0 | 3.8 | 59.3 | 6.1 / 15.1 / 147.1 | scheduler-132 |

| Machines | Busy cores | Computing | Nodes' system calls | Other | Disk wait | Stolen | Idle | Threads waiting for a core | Disk busy | Packets/s sent | MB/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 cut leader | 2.42 / 2.42 / 2.42 | 19% | 10% | 32% | 3% | 4% | 33% | 1.7 | 23% | 5,222 / 5,222 / 5,222 | 20.3 / 20.3 / 20.3 |
| 20 lane leader | 2.53 / 2.73 / 2.88 | 24% | 10% | 29% | 3% | 4% | 31% | 2.5 | 24% | 8,829 / 9,275 / 9,878 | 44.2 / 52.3 / 69.3 |
| 79 validator | 1.97 / 2.26 / 2.46 | 15% | 10% | 23% | 4% | 16% | 33% | 1.6 | 32% | 4,914 / 6,066 / 10,324 | 103.6 / 149.8 / 194.8 |
| 100 workers | 2.38 / 2.88 / 3.11 | 26% | 8% | 22% | 0% | 12% | 31% | 4.5 | 0% | 9,902 / 13,042 / 17,569 | 19.8 / 31.2 / 50.3 |
| 25 clients | 1.97 / 2.06 / 2.20 | 0% | 0% | 47% | 0% | 11% | 41% | 0.0 | 0% | 7,525 / 7,682 / 7,760 | 0.7 / 0.7 / 0.7 |

| Machine of | Threads waiting for a core | Round trip, ms | Busy cores | Stolen | Busiest event loop | Assigned/s | Executed/s | Packets/s received |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| scheduler-132 (workers) | 22.8 | 147.1 | 1.15 | 2.58 | 5% | 433 | 12,913 | 4,209 |
| scheduler-72 (workers) | 14.3 | 14.0 | 2.78 | 0.77 | 5% | 10,344 | 6,428 | 14,089 |
| scheduler-156 (workers) | 12.0 | 7.9 | 3.09 | 0.29 | 6% | 2,391 | 12,187 | 14,847 |
| scheduler-108 (workers) | 11.7 | 15.2 | 2.59 | 0.77 | 6% | 2,787 | 11,208 | 13,006 |
| scheduler-184 (workers) | 11.6 | 21.6 | 1.71 | 1.78 | 6% | 2,217 | 8,221 | 7,280 |
| scheduler-312 (workers) | 11.2 | 22.1 | 1.24 | 2.32 | 8% | 1,151 | 8,520 | 4,020 |
| scheduler-268 (workers) | 10.8 | 11.5 | 3.11 | 0.31 | 6% | 11,223 | 9,233 | 20,140 |
| scheduler-348 (workers) | 10.7 | 8.1 | 3.06 | 0.25 | 6% | 2,493 | 7,221 | 14,140 |

| Role | Cores | µs per message | Events per message |
| --- | --- | --- | --- |
| compute | 81 | 295 | 0.5 |
| scheduler | 59 | 215 | 2.1 |
| storage | 107 | 394 | 1.0 |

