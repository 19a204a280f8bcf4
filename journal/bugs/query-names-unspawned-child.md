# A query returned a child's id before its spawn had a slot

Listed from the manual by a model. It is one of the ways in which a message to a child [fails as `not_spawned`](early-messages.md).

**Cause.** Results and messages wait for the spawns before them, but answers to queries and dry runs did not.

**Fix.** A committee member refuses, as retryable, an answer whose output has the id of a child with an unconfirmed spawn, as bytes or in hexadecimal. Making every
answer wait was rejected: a parent would be unreadable while the shard of any child is unavailable.

**Test.** `answer_that_names_a_child_waits_for_its_spawn`, with a mutation. Its answer is a dry run's, since no example returns an id in a query.

## What stays open

The message then fails with the status `not_spawned`, and a request gets its failure reply, so the sender can repeat it.

| The id comes from | Why it can still precede the spawn |
| --- | --- |
| A derivation, or a dry run's own spawn | Nobody has sent that spawn yet. The target [cannot tell](early-messages.md) a late spawn from a wrong id. |
| A query, in another encoding | Only waiting for all spawns covers every encoding. |
| A slot that the unit has not executed: the policy holds it, or the unit recovers or lags by over 50 ms | The unit replays from its nearest state, which does not list the spawns before it. Listing them needs a new state format. A held spawn may never leave, and an upgrade in a pause needs its result. |
| A feed's row, after 3 s | One long list of spawns would otherwise stop every feed of its shard. |
| A committee of which all members collude and displace the spawn | Their cursors hide it, so successors would have to replay the shard's whole history before their first delivery. The colluders can also attest the later message themselves, before any conviction, so that replay would not close it. |

`successors_of_three_colluders_correct_a_displaced_spawn_before_a_later_message` is the expected failure of the last row, and
`result_of_a_paused_process_is_returned_although_its_spawn_is_held` and `feed_page_waits_up_to_three_seconds_for_the_spawns_of_its_rows` show the two before it.
