60,087 messages/s in 30,015 proposals/s. The nodes' machines use 200 cores, and send 643,475 packets/s.

| Phase | Per second | Mean, ms | p50 | p99 | Machines' means: half / 90% / last | Last |
| --- | --- | --- | --- | --- | --- | --- |
| assignment | 5,000 | 69.4 | 70.8 | 239.1 | 65.6 / 73.0 / 133.7 | scheduler-152 |
| commit | 5,869 | 64.9 | 65.6 | 235.8 | 60.7 / 68.9 / 125.7 | scheduler-152 |
| settlement | 5,010 | 133.5 | 149.6 | 450.3 | 129.6 / 144.2 / 215.8 | scheduler-21 |
| append_to_certificate | 48 | 16.4 | 15.4 | 48.3 | 16.4 / 16.4 / 16.4 | storage-7 |
| attestation_to_quorum | 55,120 | 0.8 | 0.6 | 8.7 | 0.7 / 0.9 / 1.8 | scheduler-265 |
| block_to_certificate | 5,488 | 60.2 | 60.5 | 226.4 | 59.5 / 61.1 / 83.3 | storage-92 |
| block_to_push | 5,488 | 9.8 | 9.8 | 24.7 | 9.8 / 10.0 / 10.1 | storage-30 |
| inbox_wait | 539,177 | 0.2 | 0.5 | 3.3 | 0.0 / 0.2 / 7.4 | storage-50 |
| proposal_to_block | 30,005 | 1.5 | 1.4 | 4.9 | 1.6 / 1.6 / 2.1 | storage-29 |
| proposal_to_receipt | 60,087 | 68.8 | 70.4 | 238.7 | 65.8 / 71.1 / 129.3 | scheduler-152 |
| push_to_applied | 99,301 | 1.1 | 0.6 | 21.4 | 0.3 / 1.0 / 21.3 | storage-1 |
| push_to_second_signature | 999 | 4.6 | 3.2 | 44.7 | 2.8 / 4.9 / 28.1 | storage-92 |
| quorum_to_proposal | 55,120 | 0.3 | 0.5 | 2.2 | 0.3 / 0.4 / 0.5 | scheduler-260 |
| submission_to_proposal | 5,024 | 0.3 | 0.5 | 2.2 | 0.3 / 0.4 / 0.5 | scheduler-260 |
| unit_outbox | 135,361 | 0.0 | 0.5 | 1.0 | 0.0 / 0.0 / 0.1 | scheduler-100 |
| unit_result | 144,554 | 0.0 | 0.5 | 1.0 | 0.0 / 0.1 / 0.6 | scheduler-284 |
| network round trip |  | 3.7 | 2.0 | 27.9 | 2.9 / 5.6 / 26.8 | storage-50 |

| Machines | Busy cores | Computing | Nodes' system calls | Other | Disk wait | Stolen | Idle | Threads waiting for a core | Disk busy | Packets/s sent | MB/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 cut leader | 1.53 / 1.53 / 1.53 | 13% | 4% | 21% | 1% | 2% | 58% | 0.3 | 9% | 3,816 / 3,816 / 3,816 | 11.3 / 11.3 / 11.3 |
| 20 lane leader | 1.30 / 1.55 / 1.67 | 12% | 5% | 15% | 1% | 9% | 57% | 0.4 | 10% | 4,222 / 4,394 / 4,469 | 8.9 / 11.3 / 17.5 |
| 79 validator | 1.01 / 1.16 / 2.03 | 8% | 4% | 13% | 1% | 12% | 62% | 0.2 | 11% | 2,562 / 3,283 / 9,589 | 25.6 / 40.8 / 54.2 |
| 100 workers | 0.90 / 1.08 / 1.77 | 7% | 3% | 12% | 0% | 10% | 69% | 0.2 | 0% | 3,961 / 4,941 / 6,475 | 2.1 / 3.4 / 18.2 |
| 25 clients | 0.63 / 0.78 / 1.02 | 0% | 0% | 16% | 0% | 4% | 80% | 0.0 | 0% | 1,108 / 1,122 / 1,535 | 0.1 / 0.1 / 0.1 |

| Machine of | Threads waiting for a core | Round trip, ms | Busy cores | Stolen | Busiest event loop | Assigned/s | Executed/s | Packets/s received |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| storage-92 (lane leader) | 3.4 | 17.3 | 0.97 | 2.49 | 22% | 0 | 0 | 3,673 |
| storage-1 (validator) | 2.4 | 25.2 | 0.84 | 2.53 | 12% | 0 | 0 | 1,912 |
| storage-50 (validator) | 2.1 | 26.8 | 0.77 | 2.61 | 9% | 0 | 0 | 1,796 |
| scheduler-284 (workers) | 1.5 | 13.2 | 0.87 | 2.28 | 9% | 0 | 2,313 | 1,457 |
| storage-0 (validator) | 1.5 | 9.6 | 0.92 | 2.25 | 11% | 0 | 0 | 1,571 |
| storage-67 (validator) | 1.4 | 9.1 | 1.11 | 1.94 | 14% | 0 | 0 | 1,997 |
| scheduler-380 (workers) | 1.2 | 11.6 | 0.70 | 2.48 | 3% | 1,193 | 0 | 5,195 |
| scheduler-168 (workers) | 1.1 | 8.2 | 1.04 | 1.31 | 4% | 1,980 | 0 | 8,869 |

| Role | Cores | µs per message | Events per message |
| --- | --- | --- | --- |
| compute | 25 | 422 | 1.1 |
| scheduler | 14 | 229 | 3.7 |
| storage | 54 | 894 | 4.2 |

