# A child's id in an unknown encoding overtook its spawn

**Symptom.** A guest spawned 200 children into two shards, each with its predecessor's id with inverted bits. On real nodes 99 of their 199 messages failed as `not_spawned`, in each of three runs.

**Cause.** A payload [waited for all earlier spawns](../decisions/results-wait-for-spawns.md) only if it showed an id as bytes or in hexadecimal.

## Options

| Option | Verdict |
| --- | --- |
| Every payload of 20 bytes waits for all earlier spawns | Each fan-out across shards takes one confirmation per child, which was [the backlog](spawn-backlog.md). Not built again. |
| Recognize more encodings | The next one is missed. |
| The child's committee holds its messages until the parent's spawns have slots | It costs every child a request to another committee and a pending cursor item, and misses the parent's plain messages. Not built. |
| Execute the slot again with other ids, and compare the payloads | Exact within a slot, but it needs the earlier state and a hook in the VM. [Built and removed](#the-second-run). |
| **A payload waits if it has 16 bytes that did not exist before the ids** | Chosen. |

An id has 22 random bytes, which no encoding shortens. Old bytes are those of four recent payloads, and copies of at least 16 bytes from the slot's input, unless the process has sent that itself.
The check runs only while a source has more stages than the payload waits for anyway.

It does not cover an id that the input's sender has derived in advance, or one that a guest spreads over several messages. The first still waits for two stages, and is found as bytes or in hexadecimal.

## Measurements

`scripts/measure-spawns.py` and `bench market`, release builds on an idle 32-core machine, three alternating rounds. Spawns are medians of seven, and include the start of `send --wait`.
The later build also [confirms each spawn by its id](../decisions/repair.md#wrong-answers-that-it-left); the two were not measured apart.

| Work, ms | Before | After |
| --- | --- | --- |
| One spawn | 29, 29, 29 | 29, 28, 34 |
| 1,000 spawns into two shards, with counters | 80, 80, 91 | 94, 84, 112 |
| The same with keys from the input | 80, 80, 92 | 95, 85, 108 |
| The market at 60,000 messages/s, p99 | 55, 48, 70 | 50, 47, 62 |

The list of the symptom took 0.09 to 0.13 s, and now takes 3.0 to 3.7 s without a failure: the `dev` profile, at a load average of 140. **A fan-out whose payloads have distinct data from the parent's state pays the same,**
although it names no child.

## The second run

This attempt is `082184a7`, and is removed. Before a call commits, the state still is the earlier one. So the VM rolls back a call with eight or more spawns that change the shard, runs it with hashes of the ids, and runs it again. A message that is equal in both
waits only for the spawns of earlier slots. The ids are hashed, since a constant mask would survive the XOR of two ids.

A JavaScript parent spawned 200 children into two shards, each with 32 bytes from its own generator. In four alternating runs of the `dev` profile, at a load average near 200, that took 3.4 to 4.2 s before and 0.19 to 0.26 s after.
With payloads too short for an id it took 0.15 to 0.20 s before.

Such a call runs three times, also in a replay. It is left out above 4 million fuel for each change of shard, where it would save little.

**Why it was removed.** An independent model tester had a parent compute its child's id itself, and pass it on in its own encoding. Both runs then gave equal payloads, and 19 of 39 messages failed as `not_spawned`, in each of three runs.
Without the second run none did. A lost message is worse than the delay, and the VM cannot change what a guest derives from its own id and counters without changing the call.

## Tests

`crates/compute/tests/compute/spawns/encodings.rs`. Its older test derives its ids in advance, and passes by the two stages. `id_that_a_guest_encodes_itself_never_overtakes_its_spawn` needs the rule. The delay is the expected failure in `fan_out_with_distinct_data_waits_only_where_it_names_a_child`.
