593,657 messages/s in 2,655 proposals/s. The nodes' machines use 387 cores, and send 1,212,703 packets/s.

| Phase | Per second | Mean, ms | p50 | p99 | Machines' means: half / 90% / last | Last |
| --- | --- | --- | --- | --- | --- | --- |
| assignment | 49,858 | 119.9 | 150.1 | 335.0 | 116.0 / 121.8 / 183.0 | scheduler-380 |
| commit | 2,643 | 112.5 | 125.8 | 295.5 | 109.0 / 114.9 / 177.8 | scheduler-380 |
| settlement | 49,294 | 351.7 | 364.7 | 956.5 | 339.9 / 375.0 / 652.5 | scheduler-380 |
| append_to_certificate | 52 | 44.4 | 42.3 | 98.3 | 44.4 / 44.4 / 44.4 | storage-25 |
| attestation_to_quorum | 545,735 | 1.6 | 0.9 | 16.4 | 1.4 / 1.7 / 4.9 | scheduler-380 |
| block_to_certificate | 2,824 | 97.1 | 88.9 | 246.7 | 96.2 / 98.8 / 110.2 | storage-23 |
| block_to_push | 2,826 | 14.6 | 14.4 | 48.2 | 14.5 / 16.9 / 17.3 | storage-24 |
| inbox_wait | 806,966 | 1.4 | 0.6 | 25.2 | 0.5 / 2.1 / 31.9 | scheduler-380 |
| proposal_to_block | 2,654 | 0.0 | 0.5 | 1.0 | 0.0 / 0.0 / 0.0 | storage-70 |
| proposal_to_receipt | 593,657 | 113.0 | 126.7 | 297.6 | 108.9 / 115.1 / 183.4 | scheduler-380 |
| push_to_applied | 66,058 | 3.5 | 1.1 | 47.3 | 1.9 / 8.3 / 55.3 | storage-4 |
| push_to_second_signature | 667 | 9.4 | 8.3 | 42.3 | 8.3 / 11.3 / 20.6 | storage-23 |
| quorum_to_proposal | 545,735 | 7.3 | 7.0 | 24.7 | 7.1 / 7.6 / 23.3 | scheduler-25 |
| submission_to_proposal | 49,971 | 6.8 | 6.9 | 24.5 | 7.1 / 7.3 / 7.5 | scheduler-277 |
| unit_outbox | 1,337,041 | 0.1 | 0.5 | 1.0 | 0.0 / 0.2 / 0.9 | scheduler-372 |
| unit_result | 1,183,181 | 0.4 | 0.5 | 7.9 | 0.2 / 0.4 / 5.6 | scheduler-100 |
| network round trip |  | 6.7 | 3.3 | 52.6 | 5.3 / 10.4 / 43.4 | storage-4 |

| Machines | Busy cores | Computing | Nodes' system calls | Other | Disk wait | Stolen | Idle | Threads waiting for a core | Disk busy | Packets/s sent | MB/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 cut leader | 2.80 / 2.80 / 2.80 | 23% | 9% | 38% | 2% | 3% | 25% | 2.7 | 27% | 5,651 / 5,651 / 5,651 | 25.5 / 25.5 / 25.5 |
| 20 lane leader | 2.41 / 2.59 / 2.99 | 20% | 11% | 29% | 3% | 4% | 32% | 2.5 | 27% | 4,072 / 4,745 / 5,387 | 54.8 / 88.6 / 133.7 |
| 79 validator | 2.39 / 2.74 / 2.82 | 17% | 13% | 29% | 4% | 10% | 27% | 2.2 | 32% | 5,494 / 7,237 / 11,325 | 147.6 / 224.7 / 402.5 |
| 100 workers | 1.39 / 1.93 / 2.25 | 15% | 4% | 16% | 0% | 10% | 56% | 0.5 | 1% | 7,953 / 8,404 / 8,553 | 13.8 / 31.0 / 44.7 |
| 25 clients | 1.81 / 2.02 / 2.91 | 0% | 0% | 44% | 0% | 17% | 39% | 0.0 | 0% | 5,521 / 5,621 / 5,670 | 0.8 / 0.8 / 0.8 |

| Machine of | Threads waiting for a core | Round trip, ms | Busy cores | Stolen | Busiest event loop | Assigned/s | Executed/s | Packets/s received |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| storage-23 (lane leader) | 5.7 | 12.5 | 2.11 | 1.04 | 14% | 0 | 0 | 4,768 |
| storage-4 (validator) | 5.6 | 43.4 | 1.70 | 1.89 | 11% | 0 | 0 | 2,257 |
| storage-58 (validator) | 5.4 | 34.3 | 1.72 | 1.92 | 12% | 0 | 0 | 2,595 |
| storage-62 (lane leader) | 5.0 | 5.1 | 2.99 | 0.02 | 17% | 0 | 0 | 5,043 |
| storage-1 (validator) | 5.0 | 37.1 | 1.86 | 1.70 | 12% | 0 | 0 | 2,421 |
| storage-90 (validator) | 4.4 | 35.0 | 2.00 | 1.42 | 15% | 0 | 0 | 2,870 |
| storage-31 (validator) | 4.3 | 24.3 | 2.05 | 1.36 | 14% | 0 | 0 | 3,661 |
| storage-36 (validator) | 3.8 | 26.5 | 1.69 | 1.74 | 11% | 0 | 0 | 3,352 |

| Role | Cores | µs per message | Events per message |
| --- | --- | --- | --- |
| compute | 46 | 78 | 0.1 |
| scheduler | 29 | 50 | 0.9 |
| storage | 121 | 204 | 0.3 |

