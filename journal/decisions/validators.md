# Validators: the data path

## Problem

Every storage node decoded, checked and indexed every message, for 11 to 14 µs each. So a hundred nodes carried no more than five. The goal was 3 µs on a node that
validates no lane. [One model](validator-model.md) and [three additions](validators-in-the-cut-models.md) gave the rules, and [the manual](../../docs/validators.md) states the ones that were built.

## Result

`follower_replay --duration 8` of the release build of `8a63ef41`, without and with `--opaque` at the same time, on an idle 32-core machine without AVX-512. Three runs each, in thread CPU time.

| µs per message | Decoded | Opaque |
| --- | --- | --- |
| Decoding and hashing; opaque: the packet and one hash | 1.99, 2.10, 1.94 | 0.50, 0.51, 0.51 |
| Schedulers' signatures; opaque: two per push | 6.82, 6.96, 6.36 | 1.22, 1.17, 1.18 |
| Admission state | 1.28, 1.39, 1.24 | 0.07, 0.07, 0.07 |
| Write-ahead log | 0.26, 0.29, 0.26 | 0.17, 0.17, 0.17 |
| Sealing, index and snapshots | 1.74, 2.03, 1.73 | 0.81, 0.83, 0.83 |
| Total | 12.09, 12.77, 11.53 | 2.77, 2.76, 2.77 |
| The total while a compiler and a cluster ran on that machine | 15.11, 12.24, 14.37 | 4.08, 3.46, 3.79 |
| The total of an earlier development build for 12 s, with AVX-512 and a load average above 200 | 14.8, 14.5, 13.1 | 3.28, 2.84, 2.93 |
| Bytes on the wire; on disk, in that build | 369; 344 | 414; 356 |

Each stage's row is the gain of one omitted step. The target is met on the idle machine, and missed on a busy one. Both columns leave out the log of cuts, with its check of premises, and the opaque one also the stored signatures and
the node's turns at the archive. Signatures and sealing are the largest rest. LZ4 gains 4% on these blocks, but stays for large payloads. Premises make up most of the further 45 bytes on the wire.

Latency of ten-hop cascades in the simulator's busy tier, in ms, with seed 1:

| Storage nodes, lanes, load | All validate: p50, p99 | Five validate | Push to second signature |
| --- | --- | --- | --- |
| 11, 4, half | 85, 113 | 87, 105 | 4.5 |
| 11, 4, full | 128, 181 | 120, 158 | 4.8 |
| 36, 10, full | 138, 169 | 107, 131 | 4.4 |

The first measurement said 210 ms for the second row, and 158 ms for the third. I suspected the leader's queue. The cause was the cost model: it multiplies the cost of a signature by 36 to stand for
36 times as many records, but a push has two signatures at any load. Those are now charged once. Real nodes were not compared.

## Rules that became simpler

| Modelled rule | Built | Why it is as safe |
| --- | --- | --- |
| A header lists each block's metadata, hash, byte hash and premises, and the root before the batch. | It lists the root after each block, and one hash of summaries and bytes. | A root covers the prefix. The stored part is 32 bytes per block, and does not grow with the messages. |
| Signatures are stored with the blocks. | They are stored with the cut, in the lane's metadata, and only those of its heads. | Only a cut in the log can stop the log. A signed root does not depend on the node's own blocks. |
| Other nodes check byte hashes, also of fetched blocks. | A fetched block is decoded, and checked against the cut's root. | Nodes keep no content hashes, and a repair may change a block's bytes. A refill costs nearly what it did. |
| The first answer releases the push. | Each validator pushes as soon as it has signed. | It holds two signatures then. That saves a trip, and the leader sends 5 copies at 100 nodes. |
| A snapshot records that successors are due. | That follows from the log's terms and the grants' epochs. | They are due exactly after an empty first block. No format changed. |
| Every replica refuses an old premise. | Only the cut leader does. | A follower that can still check the hash loses nothing by accepting it, and logs of earlier releases replay. |

## Options that lost before they were built

| Option | Why |
| --- | --- |
| Keep only the latest signed head of a lane, since its root covers all earlier blocks | A rollback voids the blocks between the last cut and that head. The cut may be uncertified, and nothing then links it to the signature. |
| Put the signatures into the cuts | They would be durable for free, but add 128 bytes per lane to a cut that has 53. Also, a closed cut may end within a batch. |
| Believe the leader's announced height, as followers do for commits | One node that leads both the cuts and a lane could call any block certified. A follower now verifies a certificate, and only when a cut waits for it. |
| A record for opaque blocks in the write-ahead log | A start would skip decoding its tail, but backups and images would need a second mode. A start takes 1.6 to 1.8 s of CPU time, against 2.8 to 3.3 s. The price: bytes that two liars have signed, and that do not decode, keep a node from starting. |
| Empty first blocks in every generation | A failover of the standard five would take one more commit. |

## What the models had left open

- **Two valid blocks for one height.** The fetch already replaced uncut blocks after a rollback, and does the same here. The cut leader had to learn to forget its closed heights when that happens. No test reaches that reset.
- **A lying cut leader** can still fork a lagging follower below a true certificate, as it can make replicas replace a block without validators. That needs a Byzantine Raft.

## Bugs that tests found before the default changed

| Found by | Bug | Fix |
| --- | --- | --- |
| Reading the new rule for corrections | A replica with an incomplete index "relies on the others". As a validator it would have signed a repeated message. | It signs nothing above such a block until that is certified. |
| A random seed with a lying leader | The cut leader held the false block, and distrusted the honest units that had attested the true one. Cascades stayed at 1 to 2 s. | Only a block with two signatures refutes a premise. |
| Erasing 6 of 11 real nodes after a deletion | An opaque cut leader still had its snapshot from before, inside the lost blocks. Reading it failed, so no outline was offered. | Such a snapshot counts as absent. |
| The same, simulated | With one validator left, nobody could get two equal snapshots, and no replay crosses the loss. | After an accepted loss, the only snapshot is trusted. |
| The same | The term's first commit had waited 17 s for the refill. Timeouts of "two commits" then lasted 34 s, and only a further commit could have shortened them. | That sample is at most 2 s. |
| Reading `backup` | It would have indexed an opaque lane's whole history in memory, to learn which checkpoints its log covers. | It asks the network. |

My first test of the lying leader passed without the second signature's rule. It had waited a fixed time, the other nodes were still decoding, and they refused the block themselves. The mutation showed that.

## Not done

An accepted loss of blocks together with all validators of their lane needs a restore: no other node has the admission state. With 6 of 11 disks erased at random, that is 1.3% per lane.
Archived snapshots would cover the loss of the validators alone, which now costs a replay from height 1.
