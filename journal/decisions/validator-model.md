# A model of validators

## Problem

Every storage node decodes, checks and indexes every message, so more nodes carry no more load. The plan is that five **validators** per lane
do that work, while the other nodes only hash, store and vote. A majority then no longer checks each block, and one lying lane leader must still get
nothing false certified. The rules were modelled before any of them was built, so `crates/models/src/validators.rs` shares no code with the product.

[Denials](denial-model.md) and [the changes to grants, premises and cuts](validators-in-the-cut-models.md) have their own models.

## The rules

**Bold** marks what the draft lacked. The rules marked * are not modelled.

| Rule | Statement |
| --- | --- |
| Batch | A push is a header and the blocks' bytes. For each block the header lists metadata, block hash, byte hash and premises. **It also names the lane, the generation, and the lane's root before its first block.** |
| Second signature | The leader signs the header and sends the batch to the other validators. Each runs all admission checks **on the state at that root**, recomputes the header and signs. The first answer releases the push. |
| Cuts | A block counts for a cut only with the signatures of two validators, or of one on a single node. That holds for the cut leader's own blocks too, because Raft cannot drop a cut that replicas refuse. The generation's first cut names the validators. Certified blocks need no signatures. |
| **Stored signatures** | **A replica stores the signatures with the blocks, and serves them with every fetch, until the blocks are certified.** |
| Other nodes* | They check the signatures and the byte hashes, extend the lane's tree, and check closure from the headers. |
| Placement* | Two validators are in the lane's site, two in its fallback site and one elsewhere. Reads and polls go to validators. |
| Leaders | A leader is a validator with current state. A lane without two ready validators gets no leader, and causes no further rollback. |
| Substitutes | The registry suspends a validator after 60 s of silence, or at once if fewer than two remain. Its substitute counts from the next generation. |
| New validators | One loads the lane's last snapshot, and replays from there. Snapshots are archived like segments, which covers the loss of all five. **Two validators sign a snapshot's hash, each for a state that it has derived or loaded by this rule. A copied index needs the same, or is rebuilt from blocks.** |

So snapshots, and any index that is copied, need one canonical encoding or a hash of their content.

## What they guarantee

- With at most one lying validator, each certified block is admissible and has a true header. With two, a test gets an invalid block certified.
- Once faults end, every proposed cut is certified and the lane gets a working leader. That includes the loss of all five validators, and a Byzantine one that answers but signs nothing.
- A generation's leader becomes unable to work only through a further fault, so a lane without validators causes no series of rollbacks.

## Counterexamples to the draft

| Draft | Execution | Result |
| --- | --- | --- |
| A new validator loads the last snapshot. | A lying leader writes one that omits a message id. A validator loses its disk, loads it, and signs a block that repeats the message. | One lying node gets an inadmissible block certified. |
| A header lists only its own blocks. | The leader offers two validators different first blocks. It gets a second block signed on one fork, and appends it to the other. | The same, in seven steps |
| It did not say where signatures are kept. | A cut is in the log but not certified, and a signer of its block fails. No replica that fetches the block can check it. | The log of cuts stops, and with it every lane. |

## Other removed rules

Each is a test, and so is each row above.

| Removed rule | Result |
| --- | --- |
| The second signature; the recomputed header; the state at the header's root | An invalid block is certified. |
| The cut leader waits for the second signature of its own blocks | The log of cuts stops. |
| The generation names the validators, and not the registry | A suspension invalidates a proposed cut, and the log of cuts stops. |
| Archived snapshots; substitutes | The lane gets no leader. Without snapshots it could still replay from height 1, which the model omits. |
| No leader without two ready validators | A rollback without a fault |

## Not modelled

- Elections, several lanes and sites. The cut leader is honest, and the other replicas are one check, which is also all that a Byzantine cut leader could pass.
- A lying leader can still build two valid blocks for one height, and get each signed. The model permits that, and only one is certified. But [cuts](cut-model.md) assume
  one block per height: a replica must replace its fork by the one that a cut names, and a validator must undo its state. Neither model checks that on a replica's log.
- Two Byzantine nodes that are validators at different times. A snapshot that one signed could later get the other's signature, so both signers should be of one generation.
- Timeouts, and the 5 ms or so that the second signature adds to a cascade.

The product [simplifies some of these rules](validators.md#rules-that-became-simpler).

## Bounds

All are safe. Times are of `check_byzantine validators` with four threads on a busy machine.

| Validators | Byzantine | Blocks | Generations after the first | Failures | States | Run |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 1 | 2 | 1 | 2 | 18,207 | Test |
| 5 | 0 | 1 | 1 | 5 | 130,513 | Test |
| 3 | 1 | 2 | 3 | 3 | 96,622 | 2 s |
| 5 | 1 | 2 | 1 | 1 | 39,613 | 1 s |
| 5 | 1 | 1 | 1 | 4 | 158,238 | 4 s |

The last row with two blocks was stopped unfinished after 70 s.
