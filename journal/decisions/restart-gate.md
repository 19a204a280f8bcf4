# The restart gate

## Problem

Raft assumes that a disk never goes back. Ours may be empty, old or truncated, and an old disk looks
valid. The starting rules (incarnations, a poll, term adoption, copying the best log) were argued
but not checked.

## Changes to the starting rules

**A floor instead of a copy.** The draft had a restarted member copy the most up-to-date reported
log before it cast a ballot. That needs a second replication protocol, from a non-leader, with its
own truncation rules. The copy only serves to make the member refuse candidates that lack those
blocks, and remembering the log's last `(term, height)` does that directly. The model confirms it,
and fails in 9 steps without the floor. The cost: if the sole holder of an uncommitted block dies
before any election, five members wait for it or the operator, where a finished copy would let
them continue. The copy was not built.

**Incarnations are ordered by `(number, nonce)`.** Two starts from one old disk choose the same
number. With a total order, merging is a maximum, and whichever start sorts lower is told so and
takes a higher number. This path is common: 20,821 times in 3,000 fault schedules.

**Both replica sets agree on a change.** Single-node changes are safe in Raft but not with the gate.
Going from {A, B, C, D} to {A, B, C}, A and B certify the change. B loses its disk and polls C and
D, a complete poll of the old set that reports nothing new. B, C and D then elect a leader without
the block. I found this on paper. `poll_of_the_previous_set_cannot_miss_a_certified_change` runs it,
and fails without the joint quorum.

**Answers expire with their round.** "At most `s` disks at once" does not obviously bound a long
poll: each answer could come from a different member during its own rollback. I have no executed
counterexample. Rounds of 5 s make the assumption precise.

**The ballot is not stored.** A restarted member never casts one in its stored term.

## Model checking

| Members | Restarts | Campaigns | Disk states | Lost answers and ballots | States | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 1 | 2 | 4 | yes | 159,429 | safe |
| 3 | 2 | 1 | 4 | yes | 975,772 | safe |
| 5 | 1 | 1 | 1 | no | 466,037 | safe |
| 5 | 1 | 1 | 4 | yes | 2,165,385 | safe |
| 5 | 2 | 1 | 1 | no | | stopped after 400 s on 4 threads, with no counterexample so far |

I expected five members with two restarts to fit. The first version needed 17.5 million states and
56 s for one restart and one disk state. Renaming members into a canonical order made a superset of
that check (four disk states) take 2.2 million, which was still not enough. The two-rollback case is
therefore checked along one fixed sequence of 13 action kinds, with all choices of members.

| Removed rule | Counterexample | Also caught by a test of the real code |
| --- | --- | --- |
| The whole gate | lost block, 6 steps | not run as one removal |
| Retraction | lost block, 9 steps | yes |
| The floor | lost block, 9 steps | yes |
| Term adoption | two leaders, 9 steps | yes |
| Catching up before counting as past the gate | lost block, 13 steps | yes |

Removing each rule from the real code also tested the tests. The two-leader test first passed without
term adoption: the fsync for a poll answer released the second candidate's request before the poll
was complete, so the gate dropped it for another reason. The joint quorum had no test at all.

## Bugs that seeded faults found

- A node that was away during its own removal campaigned for ever and reported itself unready. Peers
  now tell it which set is certified.
- A refill stopped for good when its whole window was lost. The library detects loss by sending
  another append, which it cannot do for blocks that are not in memory, and the full window blocked
  the next read. One of the first eight seeds hit it, and 1,000 others did not. Appends now time out.

After both fixes, seeds 0 to 2,999 pass, with 26,948 elections, 6,119 retractions, 2,374 truncations
and 9,405 membership changes.
