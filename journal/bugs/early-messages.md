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

**Still open: a request** gets `NotSpawned`. Take two runs with the same request in slot 1: in one the id is wrong, and in the other the spawn is delayed. The target's logs are equal, and its VM sees nothing else.
The first run must get its failure reply after finitely many slots, so the second gets it too if the delay is longer. No rule of the VM avoids that; only asking all committees could, at the cost above.
The reply is true, since the request never runs, and the sender can retry. The expected failure is `request_to_a_child_id_that_a_client_has_read_runs`.

**Still open: a full list.** Before the spawn, the state has no owner or parent, and a delivery names only its source, of which a stranger can create any number. So a rule cannot favour the honest sender,
and with any bound some flood excludes its message. Eviction would lose a message that was reported as kept. Without a bound, a stranger decides a state's memory, and the spawn's outbox overflows.
The excluded message has the status `not_spawned`. The expected failure is `early_message_runs_after_strangers_have_sent_theirs`.

**Still open: a stranger's message in the spawn's cascade**, which a model tester showed. `verify` and the explorer now name its sender beside its failure and those of its descendants. `trace` sees only results, and still counts it.
The expected failure is `cascade_of_a_spawn_has_no_message_of_a_stranger`. The spawn's signed result lists the copy, and the kept message does not record its own cascade. A fix therefore needs a new rule of the VM, a new entry flag and another encoding of the state. These were rejected by reading:

| Option | Verdict |
| --- | --- |
| The copy keeps its original's cascade id | Clients follow outboxes, so it would stay in the spawn's tree, while its result went to the other cascade's watchers. |
| The spawn's result also omits the copy | Fraud proofs take a delivery outside the result's outbox for a forgery. Both verifiers, the audit and the search for a cascade's start would have to change. |
| A timer entry releases the copies | A stranger's bytes would count against the owner's timers, and a parent's own early message would leave its cascade. |

**A failed attempt in the client.** A prototype in TypeScript read the entries of a spawn's children, and dropped each copy whose original was outside the cascade, with its descendants. On a real cluster that removed the stranger's failure.
It equally removed the failure of the owner's own message, sent after a client had passed the id on. The sender's cascade ends at `not_spawned_yet`, so neither failure was in any cascade: a message that had aborted looked harmless everywhere.
Comparing owners would still hide the failure of an honest second owner. That is a worse wrong answer, so the prototype was discarded.

The same tester found that [reports called a kept message failed](early-message-counted-as-failure.md).

**Tests.** `crates/vm/tests/vm/version_2/arrival_order/early_messages.rs`, whose golden logs TypeScript replays, and `child_id_that_a_client_has_read_is_usable_at_once` and `message_of_a_sibling_at_the_end_of_a_long_chain_runs_after_the_spawn` in `crates/compute/tests/compute/spawns.rs`.

**Cost.** A new status, and version 5 of the root. A kept message takes a second slot. An id that never gets a process holds up to 8 MiB, once more than its log. Whoever predicts an id can send the child's first message.
