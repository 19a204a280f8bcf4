# Chained proposals

## Problem

On 1,000 nodes at 60,000 messages/s, 400 schedulers put 1.4 messages into a proposal. Each of the 100 replicas verified all 44,000
signatures a second, which took 0.72 of its 2.6 busy cores. The budget was 0.25. [Cuts](cuts.md) had assumed one proposal per
grant and push, and so no gain from chaining. There are 2.2.

## Design

A proposal signs 16 bytes of its predecessor's record hash, which covers the predecessor's entries, signature and evidence. A replica
verifies a proposal only if no later one in the same packet vouches for it. That is at most one signature per honest grant and push, at
any load. The lane leader verifies all, and all are stored, so assignments, bundles and fraud proofs need no chain.

| Question | Answer |
| --- | --- |
| Is the link an admission rule? | No. A wrong or absent link only makes replicas verify the predecessor too. So the check needs no state and stays on the workers, snapshots keep their format, and an upgraded node replays no log. |
| Rollbacks and successor grants | A successor has another hash and starts at sequence 0, without a link. No chain crosses a grant, so a void proposal is never an ancestor of a later one. |
| The voucher's block is voided, and its ancestor's is cut | The scheduler still signed the ancestor's hash, and an honest one links only to what it signed. |
| Retransmission | A scheduler resends the same bytes. The simulator's oracle requires that, and the right link, of every honest proposal. |
| Equivocation | The rules compare slots, not headers. Two links or versions under one grant convict exactly when they bind a slot differently. |
| A lane leader invents or alters a proposal, in either version | No signed proposal has its link, so its own signature is verified. Repairing the later links breaks the last signature. |
| It has another scheduler's help | Only the same scheduler vouches, under the same grant, for the preceding sequence. |
| It has that scheduler's help | They can certify a proposal whose own signature is invalid. They could already admit invalid client signatures, and `audit` reports both. |

| Considered | Why not |
| --- | --- |
| The whole 32-byte hash | 11 more bytes per message on every wire and disk. A leader needs a second preimage, and the grant and sequence in the hashed header give each attempt one target: 2¹²⁸, as for Ed25519. A collision at 2⁶⁴ needs the scheduler's key and the leader, who together need none. |
| Refusing a wrong link in `LaneState` | It would cap a dishonest scheduler's cost too, by a factor of 2.2 on its own share. It needs each grant's last hash in the snapshot, so every replica would replay its whole log once, and a rule for logs that change version in the middle of a grant. |
| Chains across pushes | A push must be checked before its cut, and both come every 20 ms. |
| Several pushes in one batch | A push has 20 signatures. A batch of 60 takes 20.1 to 20.3 µs per signature against 20.7 to 20.8, and pushes of different lanes share no key. That is 3% of this stage, and one bad push would cost its neighbours a second check. |
| Caching a proposal's digest | After chaining, a replica computes it twice only for the proposals that it verifies: about 0.15 µs per message, by the time of one short hash. |

## Each change's gain

`follower_replay --duration 4`, release build, on an AMD EPYC virtual machine with AVX2 and no AVX-512. One binary selected the variant at run time, and
the variants ran side by side, three times. The host was busy during the first run. Figures are µs of CPU per message.

| Variant | Signatures | All stages | Cores for signatures |
| --- | --- | --- | --- |
| Every signature, with `ed25519-zebra` | 15.3, 12.4, 13.1 | 23.4, 18.5, 19.5 | 0.79 |
| Chained | 10.3, 7.7, 8.2 | 18.4, 13.4, 14.4 | 0.49 |
| And [keys decompressed once](hand-written-primitives.md) | 8.4, 6.5, 6.7 | 16.2, 12.2, 13.0 | 0.40 |

**The budget of 0.25 cores is missed.** Chaining leaves about half of the signatures and 62% of their cost. That was the wrong guess behind the
budget: the library had already merged the terms of equal keys, so a scheduler's second signature in a push cost 14 µs and its first 24. What
remains is 20,000 signatures a second under distinct keys. Each needs a square root for `R` and about 80 point additions, 20 µs
on that processor. Only fewer grants per lane or fewer pushes lower the count.

With AVX-512 IFMA the stage takes 5.5 µs per message on a shared machine, or 0.33 cores. A real follower among 1,000 nodes spent 0.30 to 0.36 cores on curve
arithmetic, at 47,000 proposals a second.
