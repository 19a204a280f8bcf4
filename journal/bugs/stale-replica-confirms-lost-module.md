# A node that missed a restore confirmed a lost module

Found by reading, and then reproduced by an independent model tester.

**Symptom.** 5 of 16 clients got success from `upload_module` for a module that the restored network lacked. A new client that began at such a node timed out in `trace`, and printed lost slots in `log`. By reading, TypeScript called a kept record lost between the election of a recovery and its first records.

**Cause.** Clients compared registry versions, which the abandoned history can equal or exceed, and let one replica compare the last record.

**Fix.** The reports of a majority count by recovery epoch first, and then by version. One function compares two registries by their records, with vectors for Rust and TypeScript. An upload succeeds only if the confirmed registry has the module. Every command but `send` asks a majority for a later recovery when it connects, a running Rust client every 10 s, and TypeScript when it connects to several gateways. TypeScript now also requires a shorter registry to persist for 1 s.

**Tests.** `stale_replica_does_not_confirm_a_lost_module`, `trace_succeeds_after_a_stale_first_response`, `no_call_is_wrong_beside_a_node_that_missed_a_restore`, `registries_relate_as_in_the_vectors` and `registry-comparison.test.ts`.
