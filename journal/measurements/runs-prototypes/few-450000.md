442,438 messages/s in 19,129 proposals/s. The nodes' machines use 347 cores, and send 1,160,072 packets/s.

| Phase | Per second | Mean, ms | p50 | p99 | Machines' means: half / 90% / last | Last |
| --- | --- | --- | --- | --- | --- | --- |
| assignment | 37,085 | 137.8 | 116.2 | 1,029.8 | 112.5 / 163.1 / 680.5 | scheduler-17 |
| commit | 14,573 | 114.8 | 100.7 | 439.4 | 109.2 / 161.6 / 197.5 | scheduler-380 |
| settlement | 36,606 | 427.9 | 344.2 | 2,405.2 | 381.3 / 546.8 / 1,111.9 | scheduler-17 |
| append_to_certificate | 47 | 30.0 | 30.5 | 91.5 | 30.0 / 30.0 / 30.0 | storage-3 |
| attestation_to_quorum | 410,483 | 2.6 | 0.9 | 37.6 | 2.5 / 3.0 / 7.6 | scheduler-380 |
| block_to_certificate | 1,942 | 98.6 | 87.2 | 408.0 | 96.9 / 101.0 / 124.4 | storage-30 |
| block_to_push | 1,957 | 9.6 | 9.6 | 24.7 | 8.8 / 11.9 / 13.5 | storage-6 |
| inbox_wait | 907,751 | 1.1 | 0.6 | 21.8 | 0.3 / 1.7 / 33.8 | scheduler-380 |
| proposal_to_block | 19,134 | 4.1 | 4.1 | 10.0 | 4.3 / 4.5 / 4.7 | storage-94 |
| proposal_to_receipt | 442,438 | 123.0 | 113.3 | 487.1 | 111.0 / 156.5 / 264.1 | scheduler-17 |
| push_to_applied | 97,559 | 4.1 | 0.8 | 85.3 | 1.2 / 4.3 / 87.3 | storage-4 |
| push_to_second_signature | 987 | 10.0 | 7.2 | 72.6 | 7.3 / 15.2 / 44.9 | storage-30 |
| quorum_to_proposal | 410,483 | 5.0 | 0.8 | 170.7 | 1.1 / 1.6 / 115.4 | scheduler-17 |
| submission_to_proposal | 37,537 | 15.2 | 0.8 | 621.5 | 1.0 / 1.2 / 456.4 | scheduler-17 |
| unit_outbox | 969,032 | 0.8 | 0.5 | 20.7 | 0.3 / 2.3 / 5.0 | scheduler-76 |
| unit_result | 922,381 | 1.0 | 0.6 | 20.8 | 0.3 / 2.8 / 13.1 | scheduler-52 |
| network round trip |  | 6.9 | 3.3 | 58.9 | 5.6 / 11.2 / 72.0 | storage-1 |

| Machines | Busy cores | Computing | Nodes' system calls | Other | Disk wait | Stolen | Idle | Threads waiting for a core | Disk busy | Packets/s sent | MB/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 cut leader | 2.39 / 2.39 / 2.39 | 18% | 9% | 32% | 2% | 6% | 32% | 1.9 | 23% | 5,162 / 5,162 / 5,162 | 21.8 / 21.8 / 21.8 |
| 20 lane leader | 2.22 / 2.36 / 2.42 | 20% | 10% | 25% | 3% | 9% | 33% | 2.2 | 26% | 4,039 / 4,266 / 4,292 | 41.9 / 48.3 / 57.0 |
| 79 validator | 2.04 / 2.29 / 2.55 | 14% | 11% | 24% | 3% | 13% | 34% | 1.6 | 28% | 5,028 / 6,080 / 10,935 | 128.4 / 163.8 / 251.5 |
| 100 workers | 1.30 / 1.89 / 2.24 | 14% | 4% | 16% | 0% | 12% | 55% | 0.5 | 0% | 7,998 / 8,826 / 11,104 | 10.7 / 24.2 / 34.8 |
| 25 clients | 1.62 / 1.81 / 2.77 | 0% | 0% | 40% | 0% | 12% | 48% | 0.0 | 0% | 4,707 / 4,768 / 4,779 | 0.6 / 0.6 / 0.6 |

| Machine of | Threads waiting for a core | Round trip, ms | Busy cores | Stolen | Busiest event loop | Assigned/s | Executed/s | Packets/s received |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| storage-4 (validator) | 7.1 | 34.4 | 1.77 | 1.87 | 12% | 0 | 0 | 2,145 |
| storage-30 (lane leader) | 6.2 | 23.4 | 2.06 | 1.27 | 18% | 0 | 0 | 4,651 |
| storage-15 (lane leader) | 5.8 | 14.6 | 2.12 | 1.21 | 23% | 0 | 0 | 5,086 |
| storage-0 (validator) | 5.3 | 30.9 | 1.47 | 2.15 | 11% | 0 | 0 | 2,636 |
| storage-1 (validator) | 4.1 | 72.0 | 0.98 | 2.59 | 10% | 0 | 0 | 2,202 |
| storage-44 (validator) | 4.0 | 16.7 | 1.44 | 1.99 | 12% | 0 | 0 | 3,253 |
| storage-10 (lane leader) | 4.0 | 6.8 | 2.40 | 0.67 | 33% | 0 | 0 | 5,440 |
| storage-32 (lane leader) | 3.9 | 9.6 | 2.30 | 0.75 | 33% | 0 | 0 | 5,231 |

| Role | Cores | µs per message | Events per message |
| --- | --- | --- | --- |
| compute | 44 | 99 | 0.1 |
| scheduler | 28 | 64 | 1.4 |
| storage | 106 | 240 | 0.6 |

