# A query returned a child's id before its spawn had a slot

Listed from the manual by a model. It is one of the ways in which a message to a child [fails as `not_spawned`](early-messages.md).

**Cause.** Results and messages wait for the spawns before them, but answers to queries and dry runs did not.

**Fix.** A committee member refuses, as retryable, an answer whose output has the id of a child with an unconfirmed spawn, as bytes or in hexadecimal. Making every
answer wait was rejected: a parent would be unreadable while the shard of any child is unavailable.

**The first fix had a hole,** which an independent model tester showed with a JavaScript slot of 0.4 s, in 1 to 8 of 40 tries. The query replayed the slot by itself, and finished before the
execution that lists its spawns. While a member is about to execute a slot, it now refuses every answer about it that is long enough for an id. Results already waited in the same way.

**Tests.** `answer_that_names_a_child_waits_for_its_spawn` and `answer_that_may_name_a_child_waits_for_the_execution_of_its_slot`, each with a mutation.
Their answers are a dry run's, since no example returns an id in a query.

**Cost.** A query of 20 bytes or more about a process with a backlog waits for that backlog, where its own replay could have been faster.

## What stays open

The message then fails with the status `not_spawned`, and a request gets its failure reply, so the sender can repeat it.

| The id comes from | Why it can still precede the spawn |
| --- | --- |
| A derivation, or a dry run's own spawn | Nobody has sent that spawn yet. The target [cannot tell](early-messages.md) a late spawn from a wrong id. |
| A query, in another encoding | Only waiting for all spawns covers every encoding. |
| A slot that the unit has not executed: the policy holds or throttles it, the unit recovers, or its feed lacks the block | The unit replays from its nearest state, which does not list the spawns before it. Listing them needs a new state format. A held spawn may never leave, and an upgrade in a pause needs its result. Three rules leave no answer here: a pause holds the outbox, a paused process stays readable, and a message without a process fails. Holding that message at its sender would let a stranger's pause block the sender's whole channel. |
| A committee of which all members collude and displace the spawn | Their cursors hide it, so successors would have to replay the shard's whole history before their first delivery. The colluders can also attest the later message themselves, before any conviction, so that replay would not close it. |

`successors_of_three_colluders_correct_a_displaced_spawn_before_a_later_message` is the expected failure of the last row, and
`child_id_from_the_result_of_a_paused_parent_is_usable` that of the one before it. A feed's row [now waits](feed-row-precedes-spawn.md).
