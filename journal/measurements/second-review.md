# Second independent review

A model that wrote none of the code read `compute`, `client`, the gateway, the explorer, and the TypeScript
package except its module rewrite. It read them before speculation was added. It then ran the
[limits](../../docs/limits.md#memory-at-the-limits) on nodes under a memory cap, which
[the earlier check](robustness-checks.md) had not. "Cap" below marks a fault that such a run reproduced; it
stopped there, so the true peak is unknown. The others come from reading the code.

## Faults

| Fault | Fix | Test |
| --- | --- | --- |
| The TypeScript verifier ran a proof's start state with any fuel limit. Rust refuses it, so a dishonest unit could hang one verifier or make them disagree. | The same checks of the root object | `limits.test.ts` |
| A gateway could store a message and then refuse it. The TypeScript caller lost the signed bytes, and signing again executes it twice. | Every error carries the message. | `a message that a gateway stores and then denies…` |
| Without a leader, a lagging replica's head gave "unknown process" as invalid input. | `NotFound` | `short_log_of_a_replica_without_a_leader_is_not_invalid_input` |
| Unread HTTP responses were not charged: hyper drops a body once its bytes are queued. Cap: 1,000 MiB in 1.4 s. | The bytes own the reservation. | `unread_downloads_use_bounded_memory` |
| A subscription was charged 1 MiB, but control characters take six bytes in JSON. Cap: 1,500 MiB in 0.8 s. | Each event is charged. | `unread_subscriptions_use_bounded_memory` |
| Every node's gateway held up to 1.5 GiB of results, and built JSON before it was charged. Cap: 2,000 MiB. | Smaller budgets, a limit per response, and 16 MiB of content converted at a time | `large_results_use_bounded_memory` |
| A gateway that saw conflicting answers replayed the process without a memory limit. | The limits of a bundle export, in one function | `bundle_export_is_limited_by_process_memory` covers that function. |
| An anonymous `PutObjects` of empty objects decoded to eight times its size before it was refused. Cap: 1,500 MiB in 2.3 s. | Refused before decoding | `floods_of_the_largest_frames_use_bounded_memory` |
| So did a segment's objects, after a 64-fold decompression, two storage responses, and any TypeScript list. | Limits on the lengths | `segment_with_more_objects_than_any_state_is_refused`, `limits.test.ts` |
| 32 loads and 8 reads per lane could each rebuild 1 GiB. A cached fork counted for 1 MiB after its live state was evicted. Eviction took a second however large the excess. | Permits for large replays; forks are charged for what they do not share; faster scans | `states_far_above_the_budget_use_bounded_memory` |
| A dishonest unit's cursors grew without bound in its peers' monitors. | Monitors keep only heights, and abandon an endless update. | `endless_update_is_abandoned` |
| Loading a genesis was quadratic in its nodes. TypeScript took 4.5 s for 5,000 and over 80 s for the limit of 20,000. | Sets: 0.3 and 2.5 s. Rust went from 1.8 to 1.1 s at the limit, and is still superlinear. | The placement vectors check the result; none checks the time. |
| The body of a module could have 24 MiB, not the documented 8. Status 408 claimed that a retry fails. | A route class of its own; `unavailable` | `oversized_headers_and_bodies_are_refused`; none for the second |

With a budget of 512 MiB and only the permits, 32 states of 128 MiB still took a unit to 4,827 MiB. With all three
changes, 64 took it to 2,903 MiB. The forks and the scans were not measured separately.

Two first guesses were wrong. After their fixes the frame flood and the subscriptions still passed 1,500 MiB, and
levelled off at 1,984 and 1,398 MiB. The remainder is probably buffers within their limits and memory that the allocator
keeps. The caps of these tests were set above the measured peaks afterwards. They were not run on the old code again, so
unit tests also cover the two fixes.

## What held

- No path was found on which a client accepts an unverified answer, or a peer's input causes a panic.
- The explorer creates only text nodes, and its links are fragments.
- A search for duplicates found the arguments of `query`, `dry-run` and `state`. The bundle route also repeated
  the client's verifier set-up. Both are merged. The other pairs in these packages are, by location, imports and signatures.
- `storage/src/machine.rs` is now four files: the machine, leading, serving and maintenance.

## Left open

- Callers that read slowly can hold a route class's budget, so that this gateway refuses others of that class.
- Slow messages of many owners can each allocate 1 GiB on every worker thread at once.
- A deposed leader that has not noticed yet is believed when it confirms a refusal or reports a head.
- Not run under a cap: the module count, the queues between nodes, and the limits of files.
