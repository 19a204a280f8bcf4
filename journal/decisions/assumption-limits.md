# Faults beyond the assumptions

Independent model testers listed these. Each row links to the manual's statement, and to the argument that no safe fix exists or to the attempt.

| Limit | Manual | Argument | Result |
| --- | --- | --- | --- |
| All hosts return to snapshots, or lose their disks and registry files. | [Disk snapshots](../../docs/operations.md#disk-snapshots) | [Same bytes as a network that only stopped](../bugs/all-hosts-rolled-back.md), or [that never grew](../bugs/minority-consent-replaces-history.md) | No fix exists. |
| Lost writes on over a fifth of a large tier | [Restart gate](../../docs/replication.md#restart-gate) | [Below](#the-tolerance-of-a-large-tier) | A trade against restarts |
| Damage to the last batch of the write-ahead log | [Its damage](../../docs/spec/storage-files.md#damage-to-the-write-ahead-log) | [A marker now follows each fsync](../bugs/last-batch-damage-unnoticed.md) | Fixed, except right after a power loss |
| Two colluding units forge a message, and its effects stay. | [Trust model](../../docs/promises.md#trust-model) | [Below](#effects-of-a-forged-message) | No safe fix |
| Two lying validators | [Validators](../../docs/validators.md#trust) | [Below](#two-validators) | A trade against throughput |
| One lying storage node | [Trust model](../../docs/promises.md#trust-model) | [It needs Byzantine consensus](trust-gaps.md#one-lying-storage-leader), and [below](#one-lying-storage-node) | No fix under these quorums |
| The keys of a past majority or administrator | [Other assumptions](../../docs/promises.md#other-assumptions) | [Saved proofs must stay valid](trust-gaps.md#keys-of-a-past-majority); [both registries follow from the genesis](../bugs/replaced-administrator-forges-registry.md) | No fix for a reader with only the genesis file |
| A scheduler front-runs, shifts timestamps and delays. | [Trust model](../../docs/promises.md#trust-model) | [Below](#a-schedulers-order) | By design |
| An intact majority waits after a restart, also during a membership change. | [Restarts](../../docs/operations.md#restarts) | [No gate can tell an intact disk](../bugs/restart-beside-lost-members.md); [a witness in memory](restart-witness.md) was built and removed | No safe fix |
| Intact disks return after their snapshots have run. | [Disk snapshots](../../docs/operations.md#disk-snapshots) | [Below](#later-disks) | No safe fix; the manual's steps need no override. |
| Four of a lane's five validators fail. | [Validators](../../docs/validators.md#failures) | [Standbys](standbys.md) | The lane stops until they take over. |

The arguments below are on paper.

## The tolerance of a large tier

A block can be on exactly a quorum of `q` of the `n` disks. If `s` of those are rolled back and `q - s` are silent, the others look like an intact tier. So a gate that tolerates `s` must wait for `n - q + s + 1` nodes after all have restarted.
With any minority, that is 99 of 100, and two dead hosts would turn each power loss into an override, which tolerates nothing. Damage that a node notices does not count towards `s`.

## Effects of a forged message

Two members of three are the threshold, so their attestations are all that the target's lane can check without a replay. Once the message has a certified slot, removing it would bind that slot again, and change every later state and descendant, which clients may hold.
To prevent it, someone outside the committee would have to replay each hop before its delivery, which is a larger committee. `add-lanes --committee-size` offers that.

## Two validators

To outlast `t` liars, a block needs `t + 1` signatures, and a lane then stops once all but `t` of its validators have failed. With three signatures of five, 10 random failures of 100 stop some lane of 20 with a chance of 12%, against 0.5%.
Seven validators would undo most of that, at two fifths more checking. Every count has a next one that breaks it, up to a majority, where [a hundred nodes carry no more than five](validators.md). Storage nodes are assumed not to lie at all.

## One lying storage node

Two majorities of three or five nodes can share a single node. If that one votes for both sides, two blocks get certificates, whether or not its other messages are signed. Tolerating it takes quorums of four in five, which tolerate only one crash.

## A scheduler's order

No order of concurrent messages is observable to others, so a delay within the network's own cannot be told from an honest one. The 2 s are the tolerated skew of clocks, and the 3 s the timeout of an escalation: lower values replace honest schedulers.
Hiding payloads until they are ordered would need threshold encryption, and one more round for each message. A process can do the same with a commitment and a later reveal.

## Later disks

The snapshots have certified blocks that the later disks lack. A certificate names only a height and a root, so a run in which those blocks were elections looks like one in which they bound slots, where going on silently would lose them.
Workers already keep the highest block and not the highest term, so only a log that has grown further on the snapshots asks. The operator knows which run it was, and says so by setting aside `latest.certificates`. The gate's message now names that step.
