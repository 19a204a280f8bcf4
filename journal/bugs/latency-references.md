# Latency tests that fail for some seeds

[The check of weakened tests](../measurements/weakened-tests.md) left three questions open. A model examined them in the simulator, and all verdicts are model-labelled.
No run broke a promise, and no committed seed or limit changed.

| Test | Evidence | Verdict |
| --- | --- | --- |
| `lanes_that_move_with_their_cuts_…`, `region_is_cut_off_and_returns` | They passed 100 and 30 other seeds. | The old failures did not recur, and **their causes remain unknown**. The old commit was not rebuilt. |
| `sites_shorten_a_cascade_…` | 3 of 16 other seeds fail, each with 420 ms against 490 ms without sites. | Speed only. The random placement of the control is sometimes good. The product meets its 450 ms, so there is no expected failure. |
| The first latency reference, seeds 20063 and 2010 | Both now pass with it, probably by a changed schedule. Both have 64 KiB per unit. Without any fault, 36 idle processes of other owners raise such a network's p99 from 15 or 16 ms to between 33 and 47, in five seeds. | Speed only: idle owners keep their shares of the memory. |
| The same, seed 2068 | It still fails, with about 700 ms against a limit of 577. One site has lost its scheduler for good, and another one of its two units. Draining those two nodes without a fault takes the p99 from about 320 ms to between 616 and 698, in five seeds. | Speed only. Each leader is in its lane's site. A lane stays in a site with one unit, as the rule for sites says, so its attestations cross regions. |

The last two are expected failures in `crates/sim/tests/simulation/known_issues/latency.rs`.

## Tests that had not been seen failing

Each passes, and fails with one rule of its fix switched off.

| Test | Rule |
| --- | --- |
| `sender_of_a_dropped_message_keeps_its_position` | A dropped message keeps its sender's position. |
| `moves_become_rare_although_…` | A moment of service does not reset the count of moves. |
| `first_false_proposal_accuses` | A false proposal counts as two rises. |
| `recent_delivery_from_a_lost_slot_is_caught` | A delivery beyond a confirmed head is not in flight. |
| `pause_holds_the_failure_reply_…` | The audit takes the owner from the spawn's entry. |
