# Origins in attestations

## Problem

Results and messages named no start state, so two colluders could get an honest unit convicted
([trust gaps](trust-gaps.md)). They could replay its true statement from a false checkpoint, or let it restore that checkpoint
and replay its false statement from a true one. `colluders_convict_an_honest_unit_only_if_it_names_no_origin`
builds three such proofs. All convict a version 1 attestation, and none convicts a version 2 one.

## Which checkpoint, and where

| Option | Decision |
| --- | --- |
| The checkpoint that the unit restored | Costs nothing until a restart. But a unit that has run for hours names the empty state, and its proof exceeds the control lane's limit. A start from a later checkpoint that it signed is unsound: an earlier incarnation may have signed it. |
| The last counted checkpoint of the unit's own chain | Chosen. State answers already name it, and proofs stay within two intervals. |
| One origin per batch | Splits batches, and so multiplies signatures. |
| A hash of all origins | Nobody can open a liar's hash. |
| In the item's leaf | Chosen. Message ids and quorums are unchanged, and pruning drops the origins of other items. |
| A table of origins that the signer consults | An evicted state can be reloaded from another checkpoint while its messages are pending. Each value carries its own origin instead. |

## Cost

`bench market --rate 12000 --hot-rate 600 --duration 20` on a busy machine, one run each. A temporary patch wrote every proposal
with and without its origins, and both streams were compressed in 8 KiB LZ4 frames, as segments are. The benchmark's own
`stored_bytes_per_message` varied from 371 to 544 between such runs, and could not show the difference.

| Processes | Added per message of the load, raw | Compressed | Share of the compressed proposals |
| --- | --- | --- | --- |
| 200,000 | 12.8 bytes | 4.3 bytes | 1.3%, with the spawns |
| 200 | 35.8 bytes | 12.3 bytes | 7.5% |

## What the first design missed

**A liar could invent its origin.** Nobody can replay from a state that never existed, so every lie would have been irrefutable.
That trades one promise for another.

| Option | Why not |
| --- | --- |
| Check origins at admission | A leader needs another lane's index, and one liar could get an honest scheduler's proposals refused. |
| Carry the checkpoint's signatures or certificate | Colluders can make the signatures, and a certificate has kilobytes. |
| Name the record's height | A height in the far future cannot be disproved. |
| Convict for an origin that a storage majority denies | One wrong denial would convict an honest unit. |

A denial therefore only removes the origin's protection, and the statement must still be false under the old rule. It signs the
attestations' signatures, so it cannot be collected before the checkpoint is recorded.

**Units adopted uncertified checkpoints.** I added a check to the simulator that every origin is a certified record, and 7 of 52 tests
failed. Storage reported a checkpoint as counted, and served it for restores, from a block that could still be lost. Colluders could then have had it
denied. Both answers now come from certified blocks only.

**A counted checkpoint could become the parent of another chain's state.** A read's replay, or an evicted state's submission, reported
it to the executor, whose own state might follow from a false checkpoint. State answers had this fault too. The report now names
the start of its chain. I found it by reading. Test: `checkpoint_that_another_chain_has_counted_is_no_parent_of_the_live_state`.

**A timer can be older than its origin.** It is then checked against the origin's state, with no replay. Its origin is fixed when the
timer is found, since a later checkpoint may no longer hold it.

## Left

- A liar that names a true but old origin is convicted only offline, because its proof exceeds the control lane's limit. To ignore old origins would let colluders frame an honest unit whose checkpoints have not counted, as in an outage.
- The attestations of release 0.1.0 can still be framed, since their proofs must verify for ever.
- A state answer with an invented parent had no proof [at first](../bugs/invented-parent-protects-false-answer.md).
