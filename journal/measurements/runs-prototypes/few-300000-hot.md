303,693 messages/s in 21,284 proposals/s. The nodes' machines use 299 cores, and send 977,458 packets/s.

| Phase | Per second | Mean, ms | p50 | p99 | Machines' means: half / 90% / last | Last |
| --- | --- | --- | --- | --- | --- | --- |
| assignment | 25,065 | 85.7 | 79.7 | 257.8 | 79.7 / 101.7 / 214.5 | scheduler-21 |
| commit | 11,893 | 79.6 | 77.8 | 243.0 | 76.9 / 96.7 / 121.4 | scheduler-21 |
| settlement | 25,414 | 246.5 | 211.3 | 945.0 | 228.7 / 264.5 / 515.8 | scheduler-21 |
| append_to_certificate | 49 | 19.4 | 18.6 | 49.6 | 19.4 / 19.4 / 19.4 | storage-7 |
| attestation_to_quorum | 278,311 | 1.3 | 0.8 | 9.9 | 1.1 / 1.8 / 3.6 | scheduler-132 |
| block_to_certificate | 2,183 | 67.7 | 69.7 | 234.7 | 66.4 / 69.1 / 87.6 | storage-92 |
| block_to_push | 2,186 | 9.7 | 9.6 | 24.7 | 9.7 / 11.5 / 11.9 | storage-85 |
| inbox_wait | 836,238 | 0.5 | 0.5 | 8.9 | 0.1 / 0.8 / 33.6 | storage-1 |
| proposal_to_block | 21,249 | 3.9 | 3.9 | 9.9 | 4.1 / 4.5 / 4.6 | storage-86 |
| proposal_to_receipt | 303,693 | 82.8 | 79.0 | 247.8 | 78.0 / 99.4 / 162.3 | scheduler-21 |
| push_to_applied | 98,866 | 2.3 | 0.6 | 47.0 | 0.5 / 1.8 / 105.7 | storage-1 |
| push_to_second_signature | 997 | 6.3 | 4.5 | 45.5 | 4.4 / 7.3 / 25.6 | storage-92 |
| quorum_to_proposal | 278,311 | 2.1 | 0.8 | 24.3 | 1.8 / 2.2 / 10.5 | scheduler-21 |
| submission_to_proposal | 24,998 | 2.2 | 0.7 | 24.2 | 1.8 / 2.2 / 18.6 | scheduler-21 |
| unit_outbox | 679,965 | 0.1 | 0.5 | 1.0 | 0.0 / 0.4 / 1.0 | scheduler-236 |
| unit_result | 591,256 | 0.3 | 0.5 | 7.3 | 0.1 / 0.7 / 3.4 | scheduler-236 |
| network round trip |  | 4.9 | 2.3 | 47.9 | 3.6 / 8.9 / 77.9 | storage-1 |

| Machines | Busy cores | Computing | Nodes' system calls | Other | Disk wait | Stolen | Idle | Threads waiting for a core | Disk busy | Packets/s sent | MB/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 cut leader | 2.29 / 2.29 / 2.29 | 17% | 8% | 32% | 2% | 2% | 38% | 1.1 | 17% | 4,367 / 4,367 / 4,367 | 20.6 / 20.6 / 20.6 |
| 20 lane leader | 1.94 / 2.13 / 2.38 | 18% | 8% | 21% | 2% | 9% | 42% | 1.2 | 20% | 3,470 / 3,691 / 3,986 | 26.6 / 35.4 / 54.7 |
| 79 validator | 1.68 / 1.88 / 2.60 | 12% | 8% | 21% | 3% | 11% | 46% | 0.8 | 21% | 3,608 / 4,713 / 10,309 | 78.8 / 119.1 / 208.6 |
| 100 workers | 1.09 / 1.77 / 2.49 | 11% | 3% | 15% | 0% | 10% | 60% | 0.3 | 0% | 7,330 / 7,976 / 9,983 | 8.7 / 15.7 / 83.0 |
| 25 clients | 1.34 / 1.51 / 2.52 | 0% | 0% | 34% | 0% | 9% | 57% | 0.0 | 0% | 3,383 / 3,417 / 3,445 | 0.4 / 0.4 / 0.4 |

| Machine of | Threads waiting for a core | Round trip, ms | Busy cores | Stolen | Busiest event loop | Assigned/s | Executed/s | Packets/s received |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| storage-92 (lane leader) | 5.8 | 16.6 | 1.56 | 1.85 | 20% | 0 | 0 | 3,876 |
| storage-1 (validator) | 5.0 | 77.9 | 1.03 | 2.66 | 12% | 0 | 0 | 2,059 |
| storage-50 (validator) | 4.3 | 44.4 | 1.13 | 2.48 | 11% | 0 | 0 | 1,818 |
| storage-0 (validator) | 3.0 | 12.8 | 1.17 | 2.23 | 10% | 0 | 0 | 2,018 |
| storage-30 (lane leader) | 2.7 | 9.1 | 1.65 | 1.43 | 32% | 0 | 0 | 4,462 |
| scheduler-380 (workers) | 2.2 | 15.1 | 0.97 | 2.35 | 2% | 6,013 | 0 | 10,622 |
| storage-4 (validator) | 2.2 | 10.0 | 1.53 | 1.58 | 13% | 0 | 0 | 2,701 |
| storage-40 (validator) | 2.1 | 13.3 | 1.20 | 1.90 | 10% | 0 | 0 | 2,589 |

| Role | Cores | µs per message | Events per message |
| --- | --- | --- | --- |
| compute | 36 | 118 | 0.2 |
| scheduler | 24 | 79 | 1.7 |
| storage | 87 | 285 | 0.8 |

