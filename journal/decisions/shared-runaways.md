# A throttle that may name the wrong owner must not block its users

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

## Decision

The harm is the wait of other users, so that is bounded instead. In a runaway of several owners, the slots before another cascade's message run at 1 MiB/s.

| Choice | Reason |
| --- | --- |
| Only with several owners | An owner's own loop in a busy process would otherwise leave its throttle. Other owners could already answer a throttled cascade with 8.5 MiB/s, so a second key gains nothing new. |
| A rate, not a number of slots | The stranger could keep more requests in flight than any number. |
| The control lane's leader tells the units | A unit does not know the owner of a source in another lane, and the service may have hops of its own. The registry's format stays. |

In the compute unit's tests, another user's message takes 3 ms behind one request with an answer of 32,000 bytes, and 270 ms behind twelve; the first of ten took 917 ms.

## Timers whose first slot a unit has not seen

No delivery says that a timer began its cascade, and adding that would change the VM's output and a signed format.

| Case | Now | Not chosen |
| --- | --- | --- |
| Another owner sends in another lane | The timer's committee returns what exceeds the allowance. That counts for the sender's timers, as it does in the timer's lane. Their throttle holds the messages from the timer's process. | Holding every source of such a cascade: a service's own hops would be held for all its users. Asking for each cascade's first message: a new request, and a round trip for every user. |
| The unit has restarted | A cascade that waited in the log for an owner with throttled timers is a timer's after 16 KiB. | Presuming that at once would hold the small cascades of clients. A registry record for each cascade would grow without a bound. |

## Open

- The record can still name the service, and a stranger's timers can get a service's timers throttled.
- Timers that reach the second owner through a further process are recorded, but not held.
