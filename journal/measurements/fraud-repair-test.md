# An independent test of the repair of fraud

A model that wrote none of the [repair](../decisions/repair.md) tried to get a true message repeated, lost or marked, or an honest unit convicted. It did not succeed, and found that
an auditor can be [delayed](#late-checkpoints-delayed-every-conviction). All runs used real nodes of `6c43a3e7` on one machine with 32 cores and a load average of 100 to 300, once each.

## Method

The network has 6 compute units, 2 lanes and a checkpoint interval of 2 or 4 slots. Members of one committee run `veract-blackbox node --behavior`, and three processes of that shard send about 85
distinct messages, with a timer and two spawns. Some runs add replies, several timers, an upgrade and a trap. The auditor usually starts last, so that about 60 false messages get slots.
An auditor that runs from the start can convict units with false results before they forge anything, and such a run shows no repair.

Each true message must have one slot. `log`, `results`, `verify`, a bundle and the HTTP API must mark exactly the false ones, and only colluders may be convicted. `audit` runs at the end.

| Colluders | Before the auditor starts | During and after the repair | Result |
| --- | --- | --- | --- |
| Two alter messages | The sources and some targets retire, checkpoints are freed, and units lose their disks. | The same again, and `dispute repair` | Correct |
| The same, with 11 storage nodes | Lanes are added before and after the fraud, and the sources retire. | Leaders, workers and the auditor are killed. Then segments are deleted, four leaders refill from bases and every index is deleted, while clients repeat `dispute repair`. | Correct |
| Two falsify everything, with 11 storage nodes | The false messages' segments are deleted, and units lose their disks. | Four leaders refill from bases. | Correct |
| Two falsify everything, also checkpoints | The sources retire, checkpoints are freed, and units lose their disks. | | Correct |
| Two alter messages | They are removed from the network. | Two auditors divide the lanes. | Correct |
| Three of five in an added lane alter messages | | Three units remain. | Correct |
| Two invent copies in an added lane | The auditor has run since before that lane existed. | | Correct; no true message of the same signers is marked. |
| Three hide outboxes | The sources retire, and units lose their disks. | Leaders, workers and the auditor are killed. | Correct |
| Two alter messages | The targets are paused. | They resume. | Each message runs once. |
| The same | | The network is restored from a backup. | The marks stay, and nothing repeats. |
| The same | The network is restored, and the colluders turn honest. | | Each true message arrives once. **Nobody is convicted and nothing is marked**, since a recovery voids the evidence. `audit` reports 60 violations. The manual now states that consequence. |
| The same | The network is restored, and they stay dishonest. | | Their altered spawn is inadmissible, so they only withhold it, and 8 messages wait behind it. That is the known issue of withholders. |
| Two alter 4,000 messages of states of 20 MiB | | | Correct, but the conviction took 22 s. |

Two apparent violations were errors of the check: a deferred message has a second entry, and a reply gives an invented sender a log.

Not tried: displaced spawns and dishonest storage nodes, for which only the simulator has behaviours; an accepted loss of segments; and the TypeScript verifier.

## Late checkpoints delayed every conviction

The auditor keeps 64 roots of a process for checkpoints that have not counted yet. For any other checkpoint it replayed the process from slot 1, inside the loop that reads the lanes.
Honest units cause that when they are far behind with their checkpoints. Colluders could cause it at will, with true checkpoints of old slots of a long log, and forge messages meanwhile.
That attack was reproduced in a test of the follower, and not on real nodes.

| Run: 4,000 messages to four processes, then the auditor starts | Until the conviction |
| --- | --- |
| A checkpoint interval of 4 | 22 s, and a second stall of 14 s after the repair |
| The same with honest units | None; the auditor had finished no poll after 14 s. |
| An interval of 1,024 | The first poll ended within 1 s. |
| An interval of 4, with the fix | Under 1 s. The lag stayed below 0.2 s, while up to 1,350 checkpoints waited. |

Such a checkpoint now waits in a saved queue, and one task beside the polls replays it from the preceding checkpoint. That suffices, because the auditor checks the preceding one too. Only a difference costs a replay from slot 1.
Two designs were rejected by reading. As ordinary suspects, true checkpoints could occupy all eight investigations. In the batches of slow processes, each would restart its process's audit.
Colluders can still lengthen that queue, which delays only the check of other late checkpoints. It has no limit, and holds one record for each.
