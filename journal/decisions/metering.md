# Who pays for a flood

## Problem

A guest retried 4,000 failing messages on each failure reply, against another owner's process. The VM sends the reply from the
target, so the target's meter passed the limit, cascades through it took over two minutes, and the status advised pausing it.
Three other costs had no payer: a timer's fan-out under other committees (60 MB/s of log), checkpoints of a loop that rewrites
its state (22 MB/s), and worker threads, whose limit per owner was per lane (9.8 s for another owner's slow message).

## Replies and answers

A reply is easy: its requester pays on receipt. The replier still pays for output above 4 KiB, or 160 replies of 1 MiB would
throttle whoever asked. An ordinary answer is hard, because a ping-pong is symmetric: each side only answers the other.

These options were compared on paper.

| Option | Why not, or why |
| --- | --- |
| Carry the payer in each delivery | It changes a signed format and the VM's output. The key that signs the first message need not own any process that could be held. |
| Charge the owner of the cascade's first process | A bid with a callback makes the auction the root. |
| Charge what a slot sends beyond what it received | A steady loop is then free, and a target that needs ten hops per answer looks worse than the flood. |
| Charge the first sender for all answers | A callee could loop, and so throttle an auction that broadcasts to it. |
| **Each pays for itself, but a later owner has an allowance of 16 times an earlier one's bytes** | The flood reaches its limit first, and a callee that loops still reaches its own. |

"Earlier" is the first slot with 16 messages or more, and otherwise the first sample. An exact first slot would need a record for
every cascade. So a loop with fewer than 16 messages in flight can still name the wrong owner, if that one sends more.

A wrong first design dropped the flooder's meter at its throttle, as before. After `unthrottle` the target would then have been the
earliest owner, with a full meter. A reading now also has the total, which survives.

Pacing of bulk traffic is local and starts at 2 MiB, before any such comparison. A process therefore stops yielding while another
sender's message waits in it. An owner can use that to evade pacing, as it already could with many keys, but not the limit.

## Timers

| Option | Why not, or why |
| --- | --- |
| A unit asks the root's committee whether a timer started a cascade | A broadcast ends before the answer arrives, and the timer itself sends too little ever to be held. |
| **Units forward their readings to the root's committee** | It charges the timer's bucket, whose debt holds the next tick. The packet already existed. |

Readings below 12 KiB in a shard are not forwarded, and neither is another owner's traffic charged, so both remain ways around this meter.

## Checkpoints

Charging each checkpoint to the cascade of its slot would throttle the bid that happens to end an interval of a large auction, or
one upgrade of 300 MiB. A cascade pays only from its second consecutive checkpoint of a process on.

## Workers

A limit shared by the lanes' machines needs one machine to wake another. The host's pool already does that, so the limit moved
there, and the lanes' own queues for workers were deleted. Guest code got a pool of its own, since loads and verification shared it.

## Each change alone

In the compute unit's tests, with lowered limits. `scripts/mutations/compute.toml` removes the rules one at a time.

| Rule | Without it | With it |
| --- | --- | --- |
| The requester pays | The requester is not throttled | Only the requester is |
| Allowance, in a cascade or in a timer's | The target is throttled | Only the flooder is |
| No yielding before a third party | Its message times out after 200 ms | It passes |
| Forwarded readings | Nobody is throttled | The owner is, and at most 20 of 50 timers fire |
| A spawn counts 1 KiB more | By arithmetic, a fork bomb is throttled after about 500,000 spawns | After about 125,000 |

[Bulk traffic](bulk-traffic.md) has the later changes to pacing, and [shared runaways](shared-runaways.md) those to loops and timers.
