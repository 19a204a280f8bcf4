# Flow control of deliveries

## Problem

A unit keeps each outbox message until storage confirms it. Guests decide how many there are, and a
target lane can be down for any time, yet memory must be bounded and other owners unaffected.

## Confirmation

Polling each lane's leader every 50 ms would, by arithmetic, give a leader 10,000 polls/s at 500
units. Units poll followers too, each preferring its own, and the interval follows from the registry
so that a storage node gets about 400 polls/s. The cost is slower discovery of a paused scheduler's
replacement on a large network: up to 250 ms at 500 units, 20 lanes and 100 storage nodes.

## Bounding memory

Execution pauses at a limit per process, per owner and per lane, and the backlog waits in the log.
The alternative, executing on and regenerating dropped messages, executes every backlog twice.

**Wrong guess: pausing cannot deadlock, because scheduling never waits for execution.** That holds
for one process, whose outbox has one order on all members. An owner's processes run in different
orders on different members. With one member down and one restarted, the two filled the owner's
8 MiB with different messages, none had two attestations, and neither member could execute more. The
test `members_whose_budgets_hold_different_messages_do_not_deadlock` timed out before the fix.

| Fix | Result |
| --- | --- |
| Exempt the owner's lowest unfinished process id | A busy process with a low id holds the exemption forever. |
| Rotate the exemption with time | Memory grows for as long as a target lane is down. |
| **A paused member asks the others, which replay on a fork and attest without buffering** | Bounded, and every buffered message gets its attestations. Those slots are executed twice. |

**Wrong guess: a queue limit per process is enough.** The backlog reads of three flooding processes
filled a small lane budget, and a neighbour's ten hops missed the test's bound of one step each.
Queues are now also counted per owner, and backlog reads shrink with the free budget.

## Latency of neighbours

Fair execution does not make blocks fair. On a real cluster on an oversubscribed machine (load
average about 100 on 32 cores), three flooding processes with windows of 1,024 messages raised the
median of 15 ten-hop `send --wait` calls from 73 to 296 ms. A channel that stays backlogged now gets
a window of 192 while others use its target lane, which limits it to about 19,000 messages/s there.
The gain has not been measured against the fixed window, and it is not enough: in one run on that
machine at 5,000 messages/s, the same flood raised the p99 of a second from 600-970 to 1,070-1,860 ms.
A flood over many channels is still limited only by the owner's 8 MiB.

## Retries under overload

On the same machine, 60,000 messages/s overloaded storage, and the fixed 300 ms delay caused 200,000
channel retries for 360,000 messages. A retry now also waits for twice the lane's recent confirmation
time. That gain has not been measured either.
