# A throttle applies in full, although it may name the wrong owner

## Problem

A stranger's loop with one request in flight [got its service throttled](../bugs/meters-name-wrong-owner.md), and the service's other users waited up to 26 s behind the held slots.

## No rule names the right owner

In a steady loop, each of two processes answers the other. The stranger chooses the sizes, who sends first, the first message's key, and how many other users its own process has.
So for each rule, it can build the loop in which it looks like the service. These were compared on paper, besides those in the bug's entry:

| Blame the owner | The stranger then |
| --- | --- |
| That has signed the first message | Signs with a second key |
| Whose process has no other users, or fewer slots | Sends to its own process |
| Whose process is younger | Spawns early. An old process's own loop would also be blamed on a new service that it calls. |
| Both | Loses nothing, and an innocent service would always be throttled |

## The attempt, in `ca2b3682`

The harm is the wait of other users, so that was bounded instead. In a runaway of several owners, the slots before another cascade's message ran at 1 MiB/s in each shard.

| Choice | Reason |
| --- | --- |
| Only with several owners | An owner's own loop in a busy process would otherwise leave its throttle. Other owners could already answer a throttled cascade with 8.5 MiB/s, so a second key seemed to gain nothing new. |
| A rate, not a number of slots | The stranger could keep more requests in flight than any number. |
| The control lane's leader tells the units | A unit does not know the owner of a source in another lane, and the service may have hops of its own. The registry's format stays. |

In the compute unit's tests, another user's message took 3 ms behind one request with an answer of 32,000 bytes, and 270 ms behind twelve; the first of ten took 917 ms.

## Decision: the attempt is removed

The manual guarantees that an owner's runaways share 256 KiB/s. Keys are free, so any owner could add a second one to its loop, keep a message waiting, and leave the throttle.
The guess that this gained nothing was wrong: the guarantee is about the throttled owner's own bytes. Rewording it would have fixed nothing.

| In the compute unit's tests, with four shards | With the attempt | Without it |
| --- | --- | --- |
| The throttled owner's rate over 10 s, while messages wait | 1,104,000 bytes/s | Within 256 KiB/s |
| Longest wait of another user behind one request | 3 ms | 522 ms |
| Behind twelve | 917 ms | 15.2 s |

## Timers whose first slot a unit has not seen

No delivery says that a timer began its cascade, and adding that would change the VM's output and a signed format.

| Case | Now | Not chosen |
| --- | --- | --- |
| Another owner sends in another lane | The timer's committee returns what exceeds the allowance. That counts for the sender's timers, as it does in the timer's lane. That traffic is not held. | Holding every source of such a cascade: a service's own hops would be held for all its users. Asking for each cascade's first message: a new request, and a round trip for every user. |
| The unit has restarted | A cascade that waited in the log for an owner with throttled timers is a timer's after 16 KiB. | Presuming that at once would hold the small cascades of clients. A registry record for each cascade would grow without a bound. |

In `ca2b3682`, the throttle also held all messages from the timer's process. That is removed too, because a stranger's timers then blocked a service's users: after 100 timers that each drew 200,000 bytes, another user waited 268 s.
With the timers in the service's shard, as the last release allowed, it waits 11 s. By the code, a lane forgets an idle cascade of an unthrottled owner's timer within 20 s, but it never forgot the held source.

## Open

- The record can still name the service, and its other users then wait behind the throttled slots. A stranger's timers have the same effect.
- Timers that reach a second owner in another lane are recorded, but not held.
