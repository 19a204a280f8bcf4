# One backoff, moving average and token bucket

## Problem

A design review found at least 13 backoffs and 13 moving averages, seven rate limiters, 419 timing constants at `aefc3b0d`, few assertions, and code that knows the
example market. The aim was to remove repetition without changing a delay or a result. A search for equal lines finds none of these copies, because each is one or two lines long.

## What changed

| Item | Before | After | Not converted |
| --- | --- | --- | --- |
| Doubling delays | 14 copies of a shift and a limit | `protocol::Backoff` | The archive's step timeout, compute's request timeout and the pause of object repair, whose start or count is limited elsewhere. Delays that follow the time already waited are another rule. |
| Exclusions that double during a probation | 3, for leaders, penalties and unreachable schedulers | `storage::exclusion` | The distrust of units, which never resets |
| Moving averages | 15 copies | `compute_moving_average` | Two in the credit controllers, which round differently |
| Token buckets | 4 | `TokenBucket` also paces batches, proposals and registry records | The client's two limits on look-ups, and the meter of bulk traffic |
| Assertions in `protocol`, `replication` and the roles | 11 | 31, and two in the fair queue | |
| Hashes of earlier releases' examples | 30 | None | |
| Hand-written Ed25519 equation | 115 lines | [`ed25519-zebra`](hand-written-primitives.md#after-validators) | The hash table |
| Timing constants, by `scripts/count-code.py` | 505 | 501 | |
| Source lines | 146,708 | 146,725 | |

**The target of fewer than 419 constants is missed by 83.** The four that went are mostly pairs of a minimum and a maximum that are now one constant. The repeated code was the arithmetic,
and each caller still has its own values. Merging those changes timing, and needs a measurement for each.

One boundary moved by a microsecond: a scheduler's outage exactly 60 s after its exclusion now starts from the minimum, as the other two exclusions did.
The mutation `leader-backoff` now disables the doubling of all three.

## Assertions

The new ones say that an empty queue counts no bytes, and that proposals, blocks and syncs follow their predecessors. No test or mutation has triggered one.
They are `debug_assert!`: a release build aborts on a panic, and a leaked counter would be the same on every replica of a lane, so it could stop them all.
They take constant time, so that timed tests keep their speed.

## Compute's events: the enum lost

Tasks report events as `Box<dyn Any>`, and a type without a handler panics. The commit "Report the events of compute's tasks as an enum" makes that a compile error, and passed all tests.
But the task runtime then imports every module that imports it. With imports of ancestor modules, the crate's largest cycle grew **from 16 files to 65** of 107; storage's has 5.
`scripts/check-import-cycles.py` passed only because the enum stood in the crate's root, which it exempts. So the next commit removes it.

A handle that is generic in its event type, with the enum private to `lane.rs`, would have both properties. It changes the signatures of the eleven components that emit events, and is not built.

## The example market stays in reports

The crates `gateway` and `verifier` decode no message of the market. The gateway only names example modules by their hash. `cli/src/evidence/auction.rs` and the explorer say whether a bid leads or has won.
An interface description gives the fields of a payload, and reports already use it, but it cannot say that a bid has won. A module also writes its own description, so a verdict must depend on the module's hash.
Removing that code would remove a documented answer, so it stays. Examples of earlier releases now get the report of any other module.

## What remains

- `Replica` is one type, and the node's rollback detection and checkpoint repair are outside the simulator.
- Compute has its untyped events, a cycle of 16 files, and a budget for each read cache.
- The relay trees and block fetchers are not merged.
- The explorer reads the market's fields with its own decoder.
