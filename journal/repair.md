# The repair of displaced and withheld messages

## Problem

A false delivery takes a sequence number, so the true one is never admitted. Colluders can also hide a message behind false cursors, and sign nothing
that convicts them. Both must end within 10 s, on a network with 60,000 messages/s, and a unit that convicts itself must gain nothing.

## Options

| Option | Verdict |
| --- | --- |
| After a conviction, the new committee replays all sources of the colluders' shards and records a range per channel | This was the first [model](correction-model.md). Its cost grows with the history of every such shard, so no deadline holds. It misses what cursors alone hide, must restart at each further conviction, and needs a durable record. |
| The registry records each displaced message with a proof | A proof holds a whole state, and every node keeps the registry for ever. |
| Units confirm every delivery by id instead of by number | It puts a look-up on the path of each message, and does nothing for a withheld one. |
| **Anyone names slots, and the committee attests their messages again** | Chosen. |

An auditor already matches each sent message with its slot, so it knows what is missing, and it is the durable queue. A repair costs only the replay of the named
slots from a checkpoint. The nodes keep no state for it, so failovers, rollbacks and convictions one by one need no rule: the auditor asks again.
The price is that nothing is repaired unless somebody asks. `dispute submit` therefore asks for the process that it accuses.

## Decisions

- **A correction has a channel of its own.** Its position is derived from the message id, in a shard that no process can have. The admission state, its snapshots and undo records, and the
  scheduler's pool thus admit it once without a new format. Each costs one more channel in memory, for ever.
- **The lane's leader decides what is a correction.** A scheduler has no index, and would lose its grant by proposing a repetition. The leader looks a message up only after the
  number that displaces it is certified, because a rollback could otherwise give that number to the true message.
- **A replica whose index is incomplete accepts a correction**, so that it can catch up. A leader refuses it. A repetition then needs a dishonest scheduler and leader, and a majority of such replicas.
- **Each conviction lowers the threshold of a committee's cursors.** Before, the successor of two convicted members replayed the shards from slot 1, and live messages waited for that. A first rule lowered it
  only once no threshold was left. Two members that logged no cursors and were convicted one by one still forced the replay.

## Refuted messages are derived

| Option | Verdict |
| --- | --- |
| A fraud proof marks its message | A unit can convict itself by signing a true message with an invented origin. |
| The new committee signs marks into the log | The next colluders mark true messages, and a reader must replay the source to believe a mark. |
| **Each reader replays the source of a disputed message** | Chosen. Nothing can be forged, and a network without convictions pays nothing. |

The price is that replay, and a read of the evidence of each entry from an affected shard.

A bundle carries the same evidence as one more object of its segment, so the file format is unchanged. It proves nothing about a slot that the source lacks: a storage majority's
denial could be obtained before the source sends a predictable message, and would then frame it.

## Measurements

One machine with a load average of 120 to 175 on 32 cores, the dev profile, 11 nodes, and no other traffic. Two members lied, and the auditor started afterwards. Times run from its start until the last true message had its slot.

| Case | Time |
| --- | --- |
| 10,000 displaced messages of one source; 10,000 hidden ones | 1.6 s; 1.2 s |
| 5,000 displaced messages of 5,000 sources | 17.6 to 20.3 s in four runs |
| The same, once a call skips a committee that has been silent for 2 s | 5.0, 5.9 and 9.8 s |

The auditor's first call had begun before the convictions, and waited 2 s for the convicted units in each round of 32 requests. About 4 s still pass before its next call. Concurrent replays within
a request changed nothing before that fix, and were not measured alone after it; they save up to 15 round trips per request. A repair under 60,000 messages/s was not measured.

## Limits

- Colluders that only withhold cannot be convicted. While they are the committee's threshold, they can refuse the repair too.
- Two unconvicted members that log no cursors force a replay of the shard on any member that restarts.
- A correction arrives after later messages of its source.
- Nothing undoes the effects of a false message.
