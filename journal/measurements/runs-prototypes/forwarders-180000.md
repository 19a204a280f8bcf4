174,151 messages/s in 43,209 proposals/s. The nodes' machines use 378 cores, and send 1,338,441 packets/s.

| Phase | Per second | Mean, ms | p50 | p99 | Machines' means: half / 90% / last | Last |
| --- | --- | --- | --- | --- | --- | --- |
| assignment | 14,855 | 144.5 | 127.7 | 498.2 | 115.6 / 128.2 / 298.9 | scheduler-72 |
| commit | 21,197 | 101.4 | 89.1 | 296.9 | 99.9 / 110.5 / 169.8 | scheduler-132 |
| settlement | 14,059 | 562.5 | 439.8 | 2,480.7 | 440.8 / 507.5 / 1,342.1 | scheduler-72 |
| append_to_certificate | 48 | 39.4 | 37.3 | 99.1 | 32.5 / 48.9 / 48.9 | storage-28 |
| attestation_to_quorum | 160,004 | 11.1 | 5.0 | 147.2 | 9.1 / 12.6 / 57.2 | scheduler-72 |
| block_to_certificate | 3,934 | 99.1 | 88.9 | 266.4 | 97.9 / 102.0 / 111.8 | storage-9 |
| block_to_push | 3,874 | 9.7 | 9.7 | 24.7 | 9.8 / 9.9 / 9.9 | storage-82 |
| inbox_wait | 988,124 | 1.5 | 0.6 | 24.3 | 0.2 / 2.0 / 70.7 | scheduler-72 |
| proposal_to_block | 43,162 | 2.1 | 1.9 | 8.5 | 2.0 / 2.4 / 2.8 | storage-33 |
| proposal_to_receipt | 174,151 | 121.8 | 100.0 | 457.8 | 111.8 / 122.7 / 282.2 | scheduler-72 |
| push_to_applied | 99,719 | 2.6 | 0.7 | 47.3 | 0.7 / 5.4 / 33.3 | storage-87 |
| push_to_second_signature | 1,000 | 7.2 | 5.9 | 42.6 | 5.5 / 8.5 / 20.3 | storage-5 |
| quorum_to_proposal | 160,004 | 4.8 | 3.2 | 24.9 | 4.2 / 5.4 / 44.5 | scheduler-8 |
| submission_to_proposal | 15,044 | 5.2 | 2.7 | 58.3 | 4.3 / 5.4 / 9.3 | scheduler-72 |
| unit_outbox | 390,248 | 0.3 | 0.5 | 1.0 | 0.0 / 0.2 / 7.5 | scheduler-132 |
| unit_result | 359,214 | 0.5 | 0.5 | 9.5 | 0.1 / 0.9 / 13.4 | scheduler-132 |
| network round trip |  | 7.7 | 3.4 | 70.2 | 6.2 / 13.9 / 56.7 | scheduler-132 |

| Machines | Busy cores | Computing | Nodes' system calls | Other | Disk wait | Stolen | Idle | Threads waiting for a core | Disk busy | Packets/s sent | MB/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 cut leader | 1.42 / 1.79 / 1.79 | 13% | 8% | 19% | 3% | 22% | 34% | 1.4 | 32% | 3,266 / 4,640 / 4,640 | 29.7 / 60.1 / 60.1 |
| 20 lane leader | 2.13 / 2.35 / 2.60 | 20% | 9% | 25% | 2% | 7% | 37% | 1.5 | 19% | 9,494 / 9,884 / 10,379 | 33.6 / 39.8 / 53.0 |
| 78 validator | 1.58 / 1.80 / 2.35 | 12% | 8% | 18% | 3% | 17% | 42% | 0.9 | 26% | 3,624 / 4,467 / 11,476 | 75.4 / 108.4 / 142.0 |
| 100 workers | 2.07 / 2.60 / 3.03 | 22% | 8% | 21% | 0% | 14% | 35% | 3.7 | 0% | 8,888 / 12,628 / 15,782 | 11.4 / 18.9 / 40.7 |
| 25 clients | 1.43 / 1.56 / 1.64 | 0% | 0% | 36% | 0% | 12% | 53% | 0.0 | 0% | 4,516 / 4,577 / 4,588 | 0.4 / 0.4 / 0.4 |

| Machine of | Threads waiting for a core | Round trip, ms | Busy cores | Stolen | Busiest event loop | Assigned/s | Executed/s | Packets/s received |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| scheduler-132 (workers) | 16.3 | 56.7 | 1.16 | 2.41 | 4% | 830 | 10,016 | 4,073 |
| scheduler-312 (workers) | 12.0 | 31.4 | 1.14 | 2.49 | 7% | 839 | 5,417 | 3,962 |
| scheduler-72 (workers) | 11.7 | 14.3 | 2.60 | 0.85 | 6% | 8,974 | 4,000 | 12,735 |
| scheduler-108 (workers) | 11.7 | 16.9 | 2.39 | 0.92 | 6% | 1,786 | 8,008 | 13,260 |
| scheduler-168 (workers) | 11.6 | 40.7 | 1.20 | 2.35 | 7% | 788 | 4,426 | 7,258 |
| scheduler-156 (workers) | 9.8 | 8.8 | 3.03 | 0.24 | 5% | 1,967 | 7,646 | 14,769 |
| scheduler-20 (workers) | 9.7 | 19.9 | 1.69 | 1.65 | 7% | 1,408 | 5,077 | 9,335 |
| scheduler-324 (workers) | 9.5 | 19.4 | 1.77 | 1.68 | 7% | 727 | 4,744 | 9,630 |

| Role | Cores | µs per message | Events per message |
| --- | --- | --- | --- |
| compute | 73 | 420 | 0.8 |
| scheduler | 50 | 287 | 3.2 |
| storage | 89 | 510 | 1.6 |

