# A model of denials by nodes that cannot search a lane

## Problem

A client believes that a message has no slot only from the signed [reports](../../docs/spec/protocol.md#lane-reports) of a storage majority, and a fraud proof may rest on a
majority's denial. With [validators](validator-model.md), most of that majority has no index of the lane. `crates/models/src/denials.rs` checks, before
this is built, that it can ask validators without weakening a report.

## The rules

1. Reports and denials keep their format, and still need a majority of the tier.
2. When the query arrives, a node fixes its **last** block of the lane, certified or not, and all block and clock fields of its report.
3. It names that block to the validators by height and root.
4. A validator confirms an absence only if its certified log contains that block, and its index is complete.
5. The node signs an absence only if two validators confirm it.
6. If a rollback voids the block, the node starts again at rule 2.

The draft lacked rule 6, without which the node waits for ever. It did not say that the block is the last one, or that the index is complete.

With one validator that confirms everything, no quorum denies a message that was certified before the query, and a message that a quorum reports as
expired by block time never gets a slot.

## Removed rules

Each is a test.

| Removed rule | Result |
| --- | --- |
| The second validator; its log contains the block; its index is complete | A stored message is denied. |
| The node fixes its last block, and not the last one whose certificate it has | The same: another node may already have the certificate. |
| The majority | The same |
| The root | A void block with a late time passes for the certified block of its height. An "expired" message gets a slot. |
| The validator's block is certified | The same, through a rollback after the answer |
| The block time is fixed with the block | The absence is of an early block, and the time of a later one. A stored message is reported as expired. |

## Not modelled

- Expiry by the clocks of a majority and its leader, spawns, and membership changes. Denials of slots and origins are taken to work like that of a message.
- Rule 6 is a step of the model, but no property checks progress.
- A reporter or voter that lies. As today, the one node in which a certificate and a quorum of reports intersect must be honest, and past its restart gate.
- The binding of an answer to its query, and the choice of the validators that a node believes. Both should be of the current generation.

## Bounds

Three nodes are safe with two blocks (238,190 states, a test) and with three (3,552,027 states, 41 s with four threads on a busy machine).
Four nodes with two blocks were stopped unfinished after 70 s.
