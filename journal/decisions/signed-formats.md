# What is hashed, signed and stored per message

## Problem

At 60,000 messages/s, each stored byte per message is 5 GB per replica per day, and each signature
check per message is more than two cores. Proofs must still work for one entry, offline.

## Decisions

| Question | Options | Choice and reason |
| --- | --- | --- |
| Hash | Prototype: SHA-256 0.30 µs and BLAKE3 0.52 µs for 256 B; 52 µs and 11 µs for 64 KiB | SHA-256. Nearly all inputs are short, and browsers have it. |
| Encoding | BCS; Borsh | Borsh: canonical, and it copies byte arrays without going through serde. Not timed against BCS. |
| Process id | 34 bytes; 24 bytes | 24. Ids appear two to four times per message. 176 hash bits still prevent spawning at another's id. |
| Previous log hash | Derived on read; stored in the entry | Stored, at 32 B. Otherwise a proof for one entry needs the history of every other process in its proposal, and hashing could not leave the lane's thread. |
| Omission check for subscribers | A running hash per shard; a digest per touched shard in each header | Per header. It needs no state, and idle shards cost nothing. |
| Committee version in attestations | Signed; implied by the proposal's registry version | Implied. Both signers must be members at that one version, so at most one is a liar, and nothing is attested again when a committee changes. |
| A result's outbox | Count and root; list of targets and ids | The list. Results are not stored, and a client can fetch a missing child at once. |
| Parent checkpoint in deliveries and results | Bound, at 40 B per message and a state root on the message path; not bound | Not bound. State answers and checkpoints bind it. The cost: a unit that restored from a checkpoint forged by two colluders can be convicted for what it then sent. |
| Result hash in checkpoints | Present; absent | Absent. It costs a hash per message, and results are attested one by one anyway. |

## Wrong guesses

- The state transfer of a grant was first keyed by the scheduler's nonce. A duplicated request can be
  granted twice, and the scheduler could then pair the later grant with the earlier state. It would
  contradict an assignment under a later grant, which is a fraud proof against an honest node. The
  parts now name the grant's hash.
- A client checks a registry update's certificate under the replica sets that the update itself
  produces. That is sound only if the administrator signed every change to those sets. A forged
  conviction of storage nodes would have shrunk the set to the forger, so the registry refuses it.
