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
a request changed nothing before that fix, and were not measured alone after it; they save up to 15 round trips per request. Under 60,000 messages/s a repair took [at most 5 s](auditor.md#saves).

## Bugs that an independent test found

Each was found by reading the code, and has a test that failed before its fix.

| Bug | Cause | Fix |
| --- | --- | --- |
| A displaced payment never arrived if its owner had a limit, even one of 100 MB/s. On real nodes it was still missing 40 s after the convictions. Such an owner's hidden outbox was not compared either. | The auditor skipped every source that a rule *could* hold. The simulator's auditor has no such filter. | It skips only paused sources. The units already know which slots they hold. A throttled backlog gets a separate share of each probe, and no repair request before a conviction. |
| One storage node could make the auditor forget a missing message for good. | It believed an unproven look-up. | It checks the slot's certificate. |
| The correction of a message to a child preceded that of the child's spawn, so the message failed. | Corrections have no common channel, and the scheduler alternates between owners. | The leader forwards no later message of that source together with a displaced spawn. Holding them in the unit would cost a request for each pair of a withheld spawn and its message. |
| A rule against spawns held a displaced message for ever if its slot had also spawned. | The unit applied the rule to spawns that already had their slots. | It applies it to the missing messages. |
| `verify --level full` called a log with a forged message clean. | To save a replay, it accepted a disputed message that followed from a checkpoint. With three colluders, one with an unconvicted signer can be false. | The level `full` replays from slot 1. `log` and `results` keep the shortcut, because each page would otherwise replay its sources' whole logs. |
| The HTTP API could mark a true message from that checkpoint, and did not name it. | The response omitted `trusted_source_states`. | It has them. This was not reproduced through a gateway. |

It found no repetition. On 11 real nodes, two members altered, forged or hid 60 of 120 payments, one run each. For 25 s nodes and the auditor were killed, files of its store were deleted,
and two clients repeated `dispute repair`. Each payment got one slot, only the colluders were convicted, and `log`, `verify` and the HTTP API marked exactly the forged slots.

## Wrong answers that it left

| Bug | Cause | Fix |
| --- | --- | --- |
| One storage node could stall a repair, or make `dispute repair` succeed although a message or timer was missing. | Units believed one replica's slots, head and leader, and the client one replica's last slot. | Only a certified entry shows a slot, and a majority is asked for slots, leaders and the last slot. One page proves a target's nearby slots. After 1 s of proofs the rest count as unrepaired. |
| A false checkpoint marked a true message over HTTP, in the explorer, in files and at the level `segment`, and failed its cascade. It hid a mark in `log` and `results`. | Naming the checkpoint had been taken for enough, and a clean verdict did not even name it. | Only a replay from slot 1 decides. What a checkpoint yields is reported without a verdict, since each page would otherwise replay whole logs. |
| A rule against spawns held all later corrections of a displaced spawn's source. | The repair lacked the live exemption of a slot whose number is taken. | It has it. |
| A message reached a child before the correction of its spawn. | A poll confirmed the spawn by a number that a false message had taken. | Units look each spawn's id up, hold its channel, and submit the correction without an auditor. One honest member's cursor carries that to the successors. |

The first proofs took one page per target, for each of which storage hashed a whole proposal: `dispute repair` of two slots with 4,000 spawns each took 20 s. One feed now proves a large proposal's entries,
and it takes 0.4 s. Each is one run of the `dev` profile, at a load average near 60.

The other readers of unproven slots were already sound: a cascade's replay checks each, the auditor proves each, and `trace` needs the committee's result for it.

For the spawn, two other designs were rejected by reading. If a message waited for the spawn before it in its own channel, pairs of a spawn and a message would take one commit each. A scheduler could correct a spawn
by itself, but does not see one whose packet is lost. So messages follow their spawn at once, unless the shard has had convicted members; there they wait for one poll.

## Colluders that only withhold

No sound proof exists. Their results are true. A cursor that covers the message is signed, but colluders need not log one, and an honest unit signs the same after a false poll or a displacement.
In the simulator the message is still missing after 10 s with an auditor, and arrives within 10 s once they are drained. Two automatic remedies were not built: accepting a threshold of results as the message's attestation,
which changes the evidence in every verifier, and suspending members whose result lists an overdue message. Colluders escape both by omitting that result too.

**No conviction can be sound.** Take one run in which two members withhold a message, and one in which they are honest, but their packets with that message are delayed. Every signed statement and every block is the same in both,
so any proof against the first also convicts in the second. A signed refusal of the repair would tell them apart, but silence is always possible. Three remedies without a conviction were examined:

| Remedy | Why not |
| --- | --- |
| Other units attest the repair | A shard's messages could then be forged by any two units of the network, instead of two of its three. |
| Storage admits a message on a proof by replay | Sound only from a state that the colluders have not signed, which is slot 1, since they also make the checkpoints. It has no bound, and it would put guest code on the path of admission. |
| Storage replaces a committee that an auditor names | Nobody trusts an auditor, so storage would have to judge holds and backlogs itself, which needs the replay of the whole owner. Otherwise anyone could rotate the committees of a throttled or overloaded shard until two of its own units meet in one. |

So the decision stays with the administrator, who is trusted with it already. A program that reads the auditor's alert can call `drain-node`.

## Limits

- Colluders that only withhold cannot be convicted. While they are the committee's threshold, they can refuse the repair too, and report it as complete.
- Two unconvicted members that log no cursors force a replay of the shard on any member that restarts.
- A correction arrives after later messages of its source. A threshold of colluders can attest a true message before the spawn that it has displaced. If all three collude, no cursor lists that spawn, and the child's messages fail until the auditor's repair.
- A dishonest leader of the target's lane can stall a repair. Other replicas could forward it, but the leader also builds the block. The auditor keeps asking, and reports the message as missing.
- Nothing undoes the effects of a false message.
