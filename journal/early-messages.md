# A message to a child's id was lost if a client had passed the id on

Found by an independent model tester of the core, after [the first fix](message-overtakes-spawn.md).

**Symptom.** A client read a child's id from a result, and had another process send to it. The message failed as `not_spawned`, and the spawn took the next slot. So did one after a chain of over 64 spawns.

**Cause.** Only the parent's units knew that a spawn was on its way, and they cannot hold back what a client or a third process sends.

**Fix.** With the entry flag `version_5`, the state of an unspawned process keeps plain messages from processes, with the status `not_spawned_yet`. A delivered spawn turns them into deferred copies.
No guest runs before the spawn, so the owner's policy applies to all of them. There is no timeout.

| Option | Verdict |
| --- | --- |
| A copy in the target's outbox until the spawn | It shares a channel with failure replies, and a cascade with a wrong id would never settle. |
| The scheduler asks all committees for pending spawns | Every wrong id would wait for the slowest shard, and a held parent's slot has not even run. |
| A mark in a child's id | A stranger can forge one, and it shortens the hash. |
| Keep the status `not_spawned` | A client that retried on it would run its message twice. |
| Release the messages for a key's spawn too | A bid without an escrow would reserve funds whenever its bidder created one. |

**Still open.** A message that requests a reply still gets `NotSpawned`. A missing target must answer, and no slot can tell a missing target from a late one, so one of the two promises has to yield.
The sender is told, and can retry. The expected failure is `request_to_a_child_id_that_a_client_has_read_runs`. The list is bounded, so four senders that know the id can fill it, and later messages then fail as before.

**Review.** A model tester found that `verify --message` called a kept message failed, even after it had run. It now says that it is kept; `results --failed` still lists that slot.
The tester also showed that a stranger's kept message, and so its failure, appears in the cascade of the spawn. That remains, because every message has the cascade of the slot that sends it. The expected failure is `cascade_of_a_spawn_has_no_message_of_a_stranger`.

**Tests.** `crates/vm/tests/vm/version_2/arrival_order/early_messages.rs`, whose golden logs TypeScript replays, and the two tests `child_id_…_is_usable_at_once` in `crates/compute/tests/compute/spawns.rs`.

**Cost.** A new status, and version 5 of the root. A kept message takes a second slot. An id that never gets a process holds up to 8 MiB, once more than its log. Whoever predicts an id can send the child's first message.
