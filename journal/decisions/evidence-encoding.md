# How the log encodes attestation evidence

## Problem

Eleven of a bid's twelve messages come from a process, and the log keeps two attestations of each.
Every replica receives, hashes and stores them. Two signatures per message would be 128 bytes, as
much as the entry itself, so a unit signs the Merkle root of a batch. The log must then link entries
to leaves, although a proposal often uses only part of a batch.

## Options

Commit `5e2f0e7` has all three as codecs, with the program that compares them. `180b0d0` removes it.
Each stores a batch's signer, signature and premise once.

| Encoding | Per batch | Per message and attestation |
| --- | --- | --- |
| Index pairs | One proof for all unused leaves | Leaf index and entry index: 4 bytes |
| Index runs | The same | 5 bytes per run of consecutive leaves in consecutive entries |
| Message paths | | The two indexes and a Merkle path, so that a message verifies without its proposal |

## Method

`compare_evidence` reads three seconds of one lane's proposals from a standard cluster after
`bench market`. It transcodes them, and asserts that each encoding yields the signed digests. Nodes
wrote only index pairs: the other two did not run in a cluster. There is one cluster run per load, on
a shared 32-vCPU machine, and a time is the least of five. "Peak" settled 257,000 of 330,000 offered.

| Messages/s | Entries | Proposals | Attested batches | Proof hashes |
| --- | --- | --- | --- | --- |
| 1,000 | 1,818 | 1,478 | 2,861 | 50 |
| 60,000 | 90,190 | 1,931 | 15,328 | 22,014 |
| Peak | 422,170 | 411 | 26,352 | 277,413 |

## Result

All figures are per entry. "Stored" is whole proposals in the store's LZ4 frames, without indexes and
block metadata; without any evidence it is 156, 122 and 117 bytes. The scheduler converts from index
pairs and encodes. A follower decodes and hashes. The leader also computes the signed roots. Signature
checks are the same for all three, and excluded.

| Messages/s | Encoding | Evidence bytes | Stored bytes | Scheduler, ns | Follower, ns | Leader, ns |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000 | Index pairs | 198 | 308 | 201 | 436 | 1,123 |
| | Index runs | 199 | 308 | 241 | 447 | 1,263 |
| | Message paths | 220 | 317 | 362 | 514 | 1,056 |
| 60,000 | Index pairs | 36 | 152 | 58 | 69 | 508 |
| | Index runs | 29 | 146 | 64 | 60 | 511 |
| | Message paths | 315 | 272 | 1,820 | 460 | 1,848 |
| Peak | Index pairs | 33 | 150 | 31 | 47 | 503 |
| | Index runs | 28 | 144 | 33 | 39 | 514 |
| | Message paths | 430 | 291 | 673 | 497 | 2,506 |

## Decision

Index pairs stay. Paths nearly double the stored bytes under load, and cost five replicas and a
scheduler about 4.5 µs more. Runs save 6 bytes, 4% of a stored proposal, and no CPU time. That does not
pay for a second batch format, and its rules for canonical runs, in the Rust and TypeScript verifiers:
index pairs reuse the type that assignments and results have.

## Wrong guess

We expected the indexes to be most of the evidence at peak. They are 7 of 33 bytes, signatures and
headers are 5, and proof hashes are 21. A scheduler uses the first two attestations of each message,
and a unit's batch mixes several committees, so used and unused leaves alternated. Units now order a
batch by committee, which changes no format. The table already includes that. In one run each at
400,000 messages/s offered, the benchmark's stored bytes per message went from 242 to 232.
