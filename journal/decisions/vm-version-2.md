# VM version 2

**Problem.** A ledger built on version 1 could not be trusted with balances: its code could not be fixed, a transfer to a
mistyped id destroyed tokens, and one failed timer stopped every later expiry.

**Constraint.** The message path was being rewritten at the same time, so every feature had to fit inside the slot
transition. Admission changed in one line: an upgrade names a module, as a spawn does.

## One rule set, not two

The first plan selected the rules by the spawn's `vm_version` and made 2 the default. Two things spoke against it. Guests built with the
old SDK derive their peers' ids with version 1 in the hash, so a new default would have broken them. And a version 1 process must
send failure replies too, or a transfer to it could still be lost. No stored module imports a new function and no stored log has a new
action, so the additions are safe for every process. A spawn or root says 2 only if it needs the new fields.

## Replies

| Option | Verdict |
| --- | --- |
| The scheduler bounces a message to a missing process | Needs new admission rules, and does not cover traps. |
| The receiver's SDK catches errors and replies | Misses traps, missing processes, and receivers without the SDK. |
| The VM appends a reply to the slot's outbox | Chosen. Exactly-once delivery, attestation and fraud proofs apply unchanged. A process that is not spawned needed channels. |

A request carries an attachment that its reply repeats, instead of an id. With an id, a sender of failure-only requests could never
delete its table rows, and the table would have to survive upgrades. The SDK puts the timeout's timer id into the attachment, so a
reply is late exactly if that timer cannot be cancelled.

## Timers

| Option | Verdict |
| --- | --- |
| A heap in the guest's memory, popped in a separate transaction | No new state object, but each language reimplements it, and a faulty migration loses it. |
| One timer per slot | 100,000 due timers would need 100,000 commits in a row. |
| Fixed buckets, or page boundaries by sequence number | Cancellations let a guest make objects above 1 MiB, or one page per timer. |
| Ordered pages that split at 129 and merge at 64, fired in batches | Chosen. A fork is one reference count, and the root has at most 8,100 page hashes. |

The network still sees one timer per process: the earliest. A first draft ended a slot's batch at a timer that the slot itself had set. A guest that
re-arms its default timer in the past would then have starved all others, so the batch is listed before it runs.

## Upgrades

Keeping the linear memory, as some systems do, only works if the compiler keeps its layout. So the old module exports bytes
and the new one imports them. Both calls get the maximum fuel, because limits are fixed at spawn and a state that had outgrown
them could never be upgraded. A call that ignores the transfer fails: a module that treats every kind of call as a
message would otherwise "succeed" with an empty state. The SDK also fails a migration that leaves bytes unread.

Existing ids are 22 random bytes, so no bit pattern can mean "immutable". The marker therefore goes the other way: controlled ids
have `c0de`, and every id without it is immutable. The list of upgrades is in the state, so every kind of verifier shows it with no change to replay.

## Measurements

One 14-node cluster of the `dev` profile, at `nice 15` on 32 shared cores with a load average of 90 to 200. Treat them as upper bounds.

| What | Result |
| --- | --- |
| Upgrade of a 256 MiB `example:stress`, command start to verified result | 5.2, 2.0 and 3.3 s; 831 million fuel |
| A neighbour in the same shard meanwhile, `send --wait` p50 and maximum | 48 to 58 and 98 to 161 ms, against 51 and 72 ms before |
| 100,000 timers that are due 2 s after their start | All fired once and in order after 3.8 s, in 99 slots |
| Fuel of the demo's bid, 12 messages | 63,146, against 63,050 before |
| `measure market`, 200,000 processes, per message, alternating | 5.3, 6.1 and 5.2 µs, against 4.7, 5.5 and 5.3 µs before: within this machine's noise |

The market requests a failure reply only for the seller's credit, which is the one message whose loss destroyed funds. A request on the hops of a bid
would cost an allocation on every node that decodes it.

## Measured again on an idle machine

Release builds of `c9b2b94`, which lacks these features, and `ad3391d` ran alternately, three times each, on an idle 32-vCPU AMD EPYC machine.

| What | Without | With |
| --- | --- | --- |
| Fuel of the demo's bid, 12 messages | 63,050 | 63,146 |
| `measure market`, 3 processes, µs per message | 1.64, 1.77, 1.62 | 1.68, 1.59, 1.76 |
| 200,000 processes | 2.89, 2.55, 2.39 | 2.95, 2.97, 3.12 |
| 8 threads with 25,000 each | 2.70, 2.86, 2.90 | 2.78, 2.78, 2.95 |
| A spawn, 200,000 processes | 1.98, 2.14, 2.15 | 3.02, 3.06, 2.96 |

So the VM alone is 0.4 µs slower per message on one thread with cold states, and 0.9 µs per spawn. A profile of the whole suite, with
both versions running side by side on a busy machine, had 516,000 samples without the features and 531,000 with them:

| Function | Without | With |
| --- | --- | --- |
| The kernel clearing new pages | 97,600 | 104,400 |
| `apply_entry`, which first touches the state record and builds the result | 24,000 | 27,900 |
| `memmove` | 18,900 | 21,200 |
| `load_memory` | 86,600 | 88,900 |

These four make up the whole difference. All are memory traffic, which fits the larger state record and result, and explains why three warm processes show none.
The timer queue, the upgrade list and the deferred messages are already behind pointers. Three executions add at most 1.2 µs to the 300 µs that the network
spends per message, which `bench market` cannot resolve, so nothing more was changed.

Upgrading 256 MiB took 0.62 to 1.34 s in nine runs. A neighbour's p50 was 11.0 to 14.9 ms against 10.3 to 11.9 before, and its maximum 15 to 28 ms against 14 to 17.
The first guess was that the lane's thread frees the old state. It does not: no round of any node took more than 8.1 ms. The p50 rose with each successive
upgrade whatever its duration, which points to the checkpoint uploads that follow them. That is not confirmed.
