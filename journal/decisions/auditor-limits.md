# Limits of a process in the auditor's rounds

## Problem

[One user could stop the auditor](../bugs/one-user-stops-auditor.md), with time, with states, or with messages that no unit would send for hours. docs/auditor.md has the resulting limits.

## Choices

| Question | Chosen | Rejected, without building it |
| --- | --- | --- |
| Held messages | Suspend the replay at 32,768 undelivered messages, as the units do. A delivery, timer or checkpoint from a suspended slot makes it run. | Write all to the store: 100 million rows at ten times the tester's load |
| Whose messages | An owner's, in each partition | A process's: 2,500 processes with one slot each evade that |
| The count | Per source, and emptied by a delivery from its last slot, so an error does not last | An exact count of the store's rows, which needs a scan or cannot recover |
| `audited_time` | Omits suspended slots, on which no block depends | To wait for them lets any user raise the alert for ever. |
| Fuel | Per process and round, and lower in a partition that is very busy | Per owner: a market has one, and all of it would become backlogs in a catch-up |
| A round above the budget | The unreached slots become backlogs, the follower saves and evicts, and a further pass continues them from the blocks at hand | Shorter rounds: one block can touch any number of states. Only backlogs: a small budget would read every process's log. |

## Measurements

Development builds at optimization level 2, on a shared 32-core host with a load average of 40 to 140. The figures before the change are the testers'.

| Load | Before | After | At ten times the size |
| --- | --- | --- | --- |
| 2,500 held broadcasts | No conviction for 40 s or more, 5 GiB | 0.4 s, 84 MiB | 0.4 s, 80 MiB (21,291 of 25,000 messages got slots) |
| 163,840 slots of 1.9 million fuel | No conviction for 46 s or more | 0.4 s | 0.6 s, 489 MiB |
| 32 states of 64 MiB, budget 128 MiB | 4.4 GiB | 521 MiB | 706 MiB, and no slot skipped |

A catch-up of 700,000 slots of the market took 7.0, 7.1, 11.0, 17.2 and 13.0 s before, and 9.1, 8.0, 15.2, 11.0 and 11.1 s after, in alternating runs. The CPU times were 9.7, 9.6, 12.2, 15.3 and 11.9 s, and 10.7, 9.9, 13.5, 10.2 and 11.9 s.
The load hides any difference below about 20%. One pair on the TypeScript market took 10.0 s before, and 7.0 s after.

## Failures and wrong guesses

- With the states bounded, the peak was still 1,291 MiB at a budget of 128 MiB. It was 490 MiB without jemalloc's delayed release, and 659 MiB with one arena. The auditor now releases within 1 s, and a save makes one copy less.
- The market's hot process became a backlog. A round is ordered by lane, so its messages filled the window before their deliveries in the same round were seen. Deliveries now come first.
- The TypeScript market's catch-up took 16 s instead of 6, with 2,700 backlogs. The fuel limit was blamed first and raised, without effect. The cause was a limit of 1 MiB of modules, which its second module exceeded.
- By reading, each new thread took the next of the VM's 64 pools of up to 64 MiB, and the auditor starts threads in every round. Threads now reuse the indices of ended ones.

## Siblings

One window per owner suspended processes that the units were running.

| Option | Verdict |
| --- | --- |
| One more slot for every process without undelivered messages | 2,500 limited broadcasters then put 10 million rows in the store. |
| Suspend only while the delivery rule may hold the slot | That rule lets any message wait behind its owner's draining bulk traffic, so a hidden outbox would stay hidden for minutes. |
| Keep one message per channel, as `audit` does | The follower has no earlier state from which to expand the slot. |
| **A window per owner, one per shard and throttle, and a small one per process** | Chosen. A slot under the last runs on a fork, and is discarded if it sends over 64 messages. That costs one slot per process. |

A suspended slot is now one that the rule may hold too: it sends many messages, behind a backlog of its own queue.

With these windows and the permits below, a catch-up of 120,200 small slots took 0.83, 0.97 and 0.94 s of CPU time, against 0.92, 0.86 and 0.94 s before. `audit` took 1.53, 1.71 and 1.46 s, against 1.46, 1.50 and 1.65 s. The runs alternated on a loaded host.

## Long slots

The VM cannot interrupt a slot, and a thread for each would have no bound. So a slot first gets 500 million fuel, and runs again with a permit if that does not suffice. The slot after a long one asks for the permit first.
A fixed share per owner would either waste threads for an honest one or let two keys take all, so each gets half of what is left.

## Newer frauds during a catch-up

A lagging auditor misses no fraud, but convicts late. Two remedies were rejected without building them. A second follower at the lanes' heads would restore each active process from a checkpoint and its log, with several requests each,
while the catch-up replays about 100,000 slots a second from whole blocks. It would finish later than the catch-up, and take capacity from an auditor that lags for lack of it. A sample of new deliveries would be cheap, but misses a single forgery.

## Left

- Fuel that is spread over very many processes cannot be told from a large market's catch-up. So only slots of the last 10 s have a bound, where an honest load that the auditor can follow stays far below it.
- By reading, late checkpoints still run in one batch at a time. A process causes them once the auditor is 64 checkpoints ahead of its units. Their replays would need permits too.
- Sixteen long slots, of five or more keys, delay other long slots.
- Each further owner has its own window, so many keys can fill the store with held messages. They do not stay in memory.
