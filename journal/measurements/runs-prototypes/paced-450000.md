447,093 messages/s in 2,663 proposals/s. The nodes' machines use 329 cores, and send 1,073,702 packets/s.

| Phase | Per second | Mean, ms | p50 | p99 | Machines' means: half / 90% / last | Last |
| --- | --- | --- | --- | --- | --- | --- |
| assignment | 37,406 | 97.4 | 90.6 | 246.1 | 94.5 / 106.9 / 119.7 | scheduler-380 |
| commit | 2,658 | 90.4 | 82.9 | 243.8 | 87.3 / 99.9 / 114.1 | scheduler-380 |
| settlement | 37,092 | 301.2 | 344.4 | 807.9 | 289.6 / 345.3 / 439.4 | scheduler-380 |
| append_to_certificate | 54 | 35.1 | 35.9 | 93.1 | 35.1 / 35.1 / 35.1 | storage-25 |
| attestation_to_quorum | 410,437 | 1.6 | 0.9 | 17.6 | 1.5 / 2.1 / 3.2 | scheduler-380 |
| block_to_certificate | 2,772 | 78.6 | 76.7 | 231.0 | 78.3 / 79.3 / 87.9 | storage-8 |
| block_to_push | 2,770 | 14.9 | 15.1 | 48.4 | 14.9 / 16.9 / 17.8 | storage-24 |
| inbox_wait | 786,696 | 0.9 | 0.6 | 18.5 | 0.3 / 1.8 / 10.7 | scheduler-380 |
| proposal_to_block | 2,663 | 0.0 | 0.5 | 1.0 | 0.0 / 0.0 / 0.0 | storage-82 |
| proposal_to_receipt | 447,093 | 90.7 | 83.1 | 243.9 | 87.4 / 101.2 / 118.7 | scheduler-380 |
| push_to_applied | 67,018 | 2.4 | 0.8 | 40.2 | 1.0 / 5.6 / 28.0 | storage-1 |
| push_to_second_signature | 667 | 6.7 | 6.9 | 24.1 | 6.4 / 7.3 / 13.1 | storage-8 |
| quorum_to_proposal | 410,437 | 6.9 | 7.0 | 24.5 | 7.1 / 7.5 / 7.7 | scheduler-345 |
| submission_to_proposal | 37,481 | 6.9 | 6.9 | 24.5 | 7.2 / 7.4 / 7.4 | scheduler-345 |
| unit_outbox | 1,006,402 | 0.1 | 0.5 | 1.0 | 0.0 / 0.2 / 0.3 | scheduler-284 |
| unit_result | 928,876 | 0.4 | 0.6 | 7.5 | 0.2 / 0.7 / 3.8 | scheduler-352 |
| network round trip |  | 6.4 | 3.1 | 52.5 | 5.2 / 11.3 / 54.8 | storage-4 |

| Machines | Busy cores | Computing | Nodes' system calls | Other | Disk wait | Stolen | Idle | Threads waiting for a core | Disk busy | Packets/s sent | MB/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 cut leader | 2.06 / 2.06 / 2.06 | 14% | 8% | 29% | 3% | 11% | 35% | 1.2 | 25% | 4,349 / 4,349 / 4,349 | 21.4 / 21.4 / 21.4 |
| 20 lane leader | 2.03 / 2.15 / 2.39 | 18% | 9% | 24% | 3% | 5% | 41% | 1.4 | 22% | 3,428 / 3,596 / 3,658 | 42.0 / 48.2 / 52.2 |
| 79 validator | 1.94 / 2.27 / 2.48 | 14% | 10% | 23% | 3% | 15% | 34% | 1.3 | 30% | 4,605 / 5,936 / 11,155 | 123.4 / 169.5 / 224.8 |
| 100 workers | 1.26 / 1.83 / 2.09 | 13% | 4% | 15% | 0% | 12% | 56% | 0.5 | 0% | 7,674 / 8,125 / 8,278 | 10.6 / 23.7 / 34.0 |
| 25 clients | 1.55 / 1.82 / 2.89 | 0% | 0% | 39% | 0% | 12% | 49% | 0.0 | 0% | 4,702 / 4,740 / 4,742 | 0.6 / 0.6 / 0.6 |

| Machine of | Threads waiting for a core | Round trip, ms | Busy cores | Stolen | Busiest event loop | Assigned/s | Executed/s | Packets/s received |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| storage-1 (validator) | 4.1 | 42.2 | 1.31 | 2.20 | 14% | 0 | 0 | 2,359 |
| storage-4 (validator) | 4.0 | 54.8 | 1.28 | 2.23 | 12% | 0 | 0 | 1,841 |
| storage-8 (lane leader) | 3.9 | 9.0 | 1.82 | 1.20 | 16% | 0 | 0 | 4,213 |
| storage-90 (validator) | 3.5 | 23.6 | 1.74 | 1.58 | 13% | 0 | 0 | 2,976 |
| storage-5 (validator) | 3.4 | 27.1 | 1.44 | 1.92 | 12% | 0 | 0 | 2,848 |
| storage-0 (validator) | 3.4 | 12.6 | 1.75 | 1.51 | 13% | 0 | 0 | 2,955 |
| storage-3 (validator) | 2.7 | 16.2 | 1.37 | 1.94 | 11% | 0 | 0 | 3,128 |
| storage-87 (validator) | 2.7 | 16.6 | 1.28 | 1.98 | 10% | 0 | 0 | 3,342 |

| Role | Cores | µs per message | Events per message |
| --- | --- | --- | --- |
| compute | 42 | 93 | 0.1 |
| scheduler | 27 | 60 | 1.2 |
| storage | 97 | 217 | 0.4 |

