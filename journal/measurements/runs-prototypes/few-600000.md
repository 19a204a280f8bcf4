586,861 messages/s in 19,479 proposals/s. The nodes' machines use 410 cores, and send 1,291,029 packets/s.

| Phase | Per second | Mean, ms | p50 | p99 | Machines' means: half / 90% / last | Last |
| --- | --- | --- | --- | --- | --- | --- |
| assignment | 48,944 | 274.4 | 175.0 | 4,103.9 | 132.6 / 420.4 / 3,293.0 | scheduler-260 |
| commit | 16,102 | 132.9 | 165.9 | 249.8 | 131.6 / 150.7 / 209.5 | scheduler-300 |
| settlement | 48,614 | 1,254.7 | 796.5 | 5,357.4 | 943.1 / 1,892.4 / 3,809.3 | scheduler-9 |
| append_to_certificate | 52 | 62.0 | 67.6 | 138.1 | 62.0 / 62.0 / 62.0 | storage-69 |
| attestation_to_quorum | 538,483 | 4.5 | 1.3 | 66.6 | 3.1 / 4.7 / 24.7 | scheduler-9 |
| block_to_certificate | 1,976 | 116.0 | 142.8 | 248.1 | 115.0 / 123.7 / 126.3 | storage-32 |
| block_to_push | 1,984 | 6.9 | 6.8 | 24.7 | 6.0 / 9.8 / 10.8 | storage-41 |
| inbox_wait | 946,380 | 1.6 | 0.6 | 30.5 | 0.7 / 3.2 / 29.2 | scheduler-300 |
| proposal_to_block | 19,483 | 3.8 | 3.7 | 11.9 | 3.8 / 4.4 / 4.5 | storage-94 |
| proposal_to_receipt | 586,861 | 149.8 | 173.6 | 468.3 | 132.3 / 173.4 / 329.5 | scheduler-300 |
| push_to_applied | 97,920 | 4.6 | 1.6 | 51.5 | 3.4 / 9.0 / 72.4 | storage-1 |
| push_to_second_signature | 998 | 11.8 | 9.7 | 47.6 | 11.6 / 14.8 / 19.8 | storage-37 |
| quorum_to_proposal | 538,483 | 52.3 | 0.8 | 909.3 | 0.8 / 76.9 / 516.5 | scheduler-33 |
| submission_to_proposal | 48,821 | 134.5 | 0.8 | 3,867.3 | 0.8 / 197.8 / 3,097.6 | scheduler-260 |
| unit_outbox | 1,074,705 | 1.6 | 0.5 | 70.6 | 0.5 / 6.5 / 25.4 | scheduler-44 |
| unit_result | 1,098,678 | 2.3 | 0.7 | 36.8 | 0.6 / 8.0 / 11.1 | scheduler-204 |
| network round trip |  | 7.7 | 3.8 | 58.8 | 6.3 / 12.0 / 65.0 | storage-4 |

| Machines | Busy cores | Computing | Nodes' system calls | Other | Disk wait | Stolen | Idle | Threads waiting for a core | Disk busy | Packets/s sent | MB/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 cut leader | 2.76 / 2.76 / 2.76 | 20% | 10% | 38% | 2% | 0% | 28% | 2.2 | 24% | 6,545 / 6,545 / 6,545 | 29.2 / 29.2 / 29.2 |
| 20 lane leader | 2.76 / 2.91 / 2.99 | 23% | 12% | 32% | 3% | 4% | 26% | 3.5 | 27% | 5,035 / 5,500 / 6,927 | 66.8 / 84.0 / 92.6 |
| 79 validator | 2.53 / 2.81 / 3.03 | 18% | 14% | 30% | 3% | 11% | 24% | 2.8 | 33% | 5,896 / 7,243 / 11,847 | 142.9 / 210.5 / 271.2 |
| 100 workers | 1.44 / 2.07 / 2.31 | 15% | 4% | 17% | 0% | 10% | 53% | 0.5 | 1% | 7,070 / 9,318 / 11,256 | 14.1 / 32.3 / 41.6 |
| 25 clients | 2.00 / 2.29 / 2.78 | 0% | 0% | 50% | 0% | 9% | 41% | 0.0 | 0% | 6,208 / 6,352 / 6,385 | 0.9 / 0.9 / 0.9 |

| Machine of | Threads waiting for a core | Round trip, ms | Busy cores | Stolen | Busiest event loop | Assigned/s | Executed/s | Packets/s received |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| storage-4 (validator) | 6.2 | 65.0 | 1.44 | 2.21 | 11% | 0 | 0 | 2,159 |
| storage-1 (validator) | 5.8 | 58.2 | 1.66 | 2.00 | 10% | 0 | 0 | 2,681 |
| storage-37 (lane leader) | 5.6 | 11.9 | 2.49 | 0.78 | 26% | 0 | 0 | 5,974 |
| storage-10 (lane leader) | 5.5 | 5.8 | 2.91 | 0.12 | 27% | 0 | 0 | 6,955 |
| storage-52 (lane leader) | 5.2 | 6.7 | 2.72 | 0.41 | 29% | 0 | 0 | 6,403 |
| scheduler-300 (workers) | 5.0 | 14.1 | 2.31 | 1.06 | 5% | 12,855 | 27,098 | 13,445 |
| storage-29 (lane leader) | 4.9 | 4.4 | 2.87 | 0.02 | 23% | 0 | 0 | 8,425 |
| storage-78 (validator) | 4.7 | 23.4 | 1.77 | 1.72 | 11% | 0 | 0 | 3,685 |

| Role | Cores | µs per message | Events per message |
| --- | --- | --- | --- |
| compute | 48 | 82 | 0.1 |
| scheduler | 31 | 53 | 1.1 |
| storage | 131 | 223 | 0.4 |

