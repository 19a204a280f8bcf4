# The continuous auditor

## Problem

Two members of a committee turned a payment of 5 into 1,735,552,870 on real nodes, and after 90 s nothing had noticed. `audit` would have, but it starts at slot 1 and holds every state in memory.
`audit --follow PROCESS` needs the victim's id. With 800 committees, ten units probably share one.

## Choices

| Question | Chosen | Rejected, without building it |
| --- | --- | --- |
| Source | Whole blocks, five times a second | Logs by process: storage reads a block for each |
| Checks | Certificates and hash chains, then the partitions of `audit` | Also signatures and admission: a validator has checked them, the admission state grows with every channel, and no compute fraud shows there |
| Results, which no log holds | A random sample of 512 slots a second, and the slot of each message that is 2 s late | All: 180,000 signed results a second |
| Proofs | Built from the network's data, like `dispute refute` | From the auditor's states, which would make its disk a way to accuse honest units |
| Saves | One atomic batch of position, changed states and open suspects, in fjall | States written one by one: after a crash they are ahead of the position, and their outboxes are lost |
| A lost block | Start again | Rewind: every later state is unknown, and so are the pending messages |
| Status | An anonymous report to five storage nodes, only displayed; alerts read the auditor itself | A registry entry, which needs a key; health problems, which any stranger could then raise |
| Several auditors | Each replays some lanes and reads all | Reading only its own: an invented message can go to any lane |

## Measurements

`scripts/measure-auditor.py`, release build, an idle 32-core machine, the market at 60,000 messages/s among 200,000 processes for 30 s, three alternating runs.

| | Without | With |
| --- | --- | --- |
| Nodes' CPU per message, µs | 222, 216, 221 | 214, 209, 212 |
| Settlement p50, ms | 37.6, 36.5, 38.7 | 37.0, 36.2, 37.2 |
| p99 | 49.2, 46.9, 52.0 | 54.6, 52.1, 53.3 |
| p99.9 | 56, 55, 59 | 119, 116, 82 |
| Worst second's p99 | 59, 58, 59 | 137, 133, 98 |
| Auditor's CPU per message, µs | | 11.9, 10.3, 10.4 |
| Its largest lag, ms | | 311, 366, 597 |

The reads do not show in the nodes' CPU time. **The p99 is at the edge of the 10% that was the target:** 8% by the medians, and 11%, 11% and 2% by pairs. The tail is clearly worse.
The likely cause is a save: the store syncs its whole journal and then a table of the same size, on the disk that the storage nodes sync. [Later runs](#saves) support that. Paced batches need two versions of each
state, or a crash leaves states ahead of the position.

A kill under that load, after 1.3 million slots, cost 2.0 s until the lag was below 2 s again. One run; no longer history was tried. A start reads one record and the store's journal.

| Colluders in that load, one run each | Last conviction |
| --- | --- |
| Two alter payloads under true results; three | 0.30 s; 0.39 s |
| Two invent senders | 0.28 s |
| Three forge messages and results | 0.56 s |
| Three hide outboxes | 1.40 s |

In the last two rows the load's own client sees conflicting results, and may have been first. The black-box tests use an idle process, whose results no client reads.

## Saves

A save of the market's states was one journal batch, which the engine synced at once, and then wrote again as a table. A save above 4 MiB now goes directly into tables, which become visible together, so it stays atomic.
A thread syncs growing tables every 10 ms, those of compactions too. Small saves keep the journal: as tables, they would force a compaction of the whole store every fourth save. The two changes were not measured apart.

The same machine and load, for 25 s, in alternating runs. Its host was busy in the third round.

| Bids, ms | Journal: without the auditor; with it | Tables: without; with |
| --- | --- | --- |
| p99 | 55.0, 47.5, 70.2; 59.7, 49.8, 103.1 | 50.3, 46.6, 62.1; 56.1, 53.8, 57.2 |
| p99.9 | 62, 54, 79; 91, 58, 213 | 58, 54, 73; 66, 61, 104 |
| Worst second's p99 | 60, 54, 79; 99, 58, 223 | 61, 59, 73; 64, 59, 116 |
| The auditor's memory, GB | 1.32, 1.31, 1.32 | 1.04, 1.04, 1.04 |

With the journal in a RAM disk, one run had a p99 of 48.1 ms and a worst second of 55, beside 47.5 and 54 without an auditor. So the disk is the likely cause, and not the reads.
**The target of 10% is still missed:** the median p99 is 11% higher, and the pairs differ by 11%, 15% and -8%. The worst seconds are shorter, but one remained, and three runs do not establish that gain. Fewer bytes per save are the untried step.

| Under that load, one run each | Last conviction | Displaced messages | No overdue message is left after |
| --- | --- | --- | --- |
| Two alter payloads | 0.38 s | 856 | 5 s |
| Three forge messages and results | 0.43 s | 1,622 | 5 s |
| Three hide outboxes | 1.31 s | 0 | None was 2 s late |

The times run from the first lie, and the last column counts the auditor's status lines, one a second. A full `audit` afterwards found no violation. A kill after 6.0 million slots cost 5.0 s; a restart repeats up to 20 s of blocks, whatever precedes them.

## Failures and wrong guesses

- **The first version replayed every slot in the round that read it** ("Add the continuous auditor, and run it by default"). A scheduler never waits for execution, so one sender could have queued hours of work in a second, and
  colluders would have gone unnoticed meanwhile. A budget per process fails too, because processes are free. So a partition has one fuel credit, and a process that exceeds it is replayed apart.
  With 60 queued slots of about 0.2 s each, its audit was up to 8.8 s behind, and that of all others at most 0.08 s. The figures above include this change.
- Overdue messages left the memory by the time of their target's lane. That time stands still while the lane is down, which is when they pile up. It is now the source's.
- Messages that are only withheld were expected to yield a proof. They cannot: the results are true, and silence has no signature. The auditor requests a repair, and raises an alert if that is refused too.
- The log keeps two attestations, so a third colluder is asked for its result before the proofs are submitted. One that signs true results escapes on an idle process.
- With an auditor beside it, the black-box test would have passed even if clients no longer convicted a lone liar. So it stops the auditor until they have.
- Damage was expected to make the store panic, which aborts a release build, so the attempts to open it are counted. In 72 runs with a flipped bit, a truncated or a deleted file none did, and each reached the full slot count without a suspect.
  That store had flushed no table of states.

## The resulting behaviour

It reads the new blocks five times a second, and checks their certificates and each process's hash chain. The other signatures and the admission rules are left to
[`audit`](../../docs/verification.md#audit).

| Fraud | How it shows | Convicted |
| --- | --- | --- |
| A forged or altered message or timer | Replay of its source's slot does not yield it. | Its signers in the log, and each other member that signs a false result for that slot |
| An invented message | The same, or its source lacks that slot 2 s later. | Its signers in the log |
| A false checkpoint | Its root differs from replay. | Its signers; the proof also revokes it |
| A hidden outbox | A message has no slot after 2 s, and a member's result omits it. | Each such member |
| A false result | Every second, all members sign the results of up to 512 recent slots, chosen at random. | Each member whose result differs |
| A message or timer that is withheld under true results | It has no slot after 2 s, and no rule holds it. | Nobody, because nothing false is signed. If they ignore the repair too, it arrives only once the administrator drains them. |

Every second it requests the [repair](../../docs/verification.md#repair) of each message and timer that is 2 s late, or 5 s in a network without a conviction. They stay in its
store until a certificate shows their slot. After 30 s they count as missing, and a warning names their committee.

It skips a paused process until it is resumed. If any other [rule](../../docs/policy.md) applies to the owner, it compares the outboxes too, but requests a repair only in a network with a conviction, at about
64 messages per source and second. Those messages never count as missing.

A difference only starts an investigation. The proof is built from the network's data and verified before it is sent, so a damaged auditor accuses nobody.
A proof above the network's [size limit](../../docs/limits.md) is saved and raises an alert. The administrator applies it with `dispute submit FILE --as-administrator`.

A scheduler never waits for execution, so one sender can queue hours of work. A slot that needs more than 2 million fuel draws on a small shared credit. Beyond that, its process is replayed
apart from its own log, in turns of 2 s on up to eight threads, until it has caught up. The other processes do not wait for it, but `audited_time` does.

It saves its position, its changed states and its open investigations as one batch, every 1 to 20 s, in the background.

| Event | Reaction |
| --- | --- |
| It is killed | It resumes from the last save, and loads states on demand. |
| Nodes fail, or a lane is unavailable | It retries for ever, and audits the other lanes. |
| Its disk is full | It continues in memory, up to its budget. |
| One state is missing or damaged | It replays that process from slot 1, as a slow one. |
| The store is damaged, or a restore or rollback has lost an audited block | It starts again from the first block. A recovery that keeps those blocks costs nothing. |
| A module does not compile, or a process exceeds the host's memory | It skips and counts those slots, and tries again after the next save. |

- Slow processes take turns regardless of their owners, so many of them delay the conviction for another slow one.
- The budget omits the states that up to 32 MiB of blocks touch, the blocks that are read ahead, and the store's caches. A changed state is saved whole.
