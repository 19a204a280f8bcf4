# Definite refusals

## Problem

A lane leader and a scheduler were paused for 1.5 s while a process was spawned and sent a message. After they
resumed, the same bytes at their gateways got `invalid_input`: "unknown process". The client confirmed the stale
scheduler's claim with a node that only believed that it led. A caller that trusts the answer signs again, and
the message runs twice.

A certificate proves that something is in a lane. Nothing proved that something is not.

## Options

| Option | Why not |
| --- | --- |
| Trust a certificate whose block time is recent | An idle lane writes no block, and "recent" needs the client's clock. |
| Have the leader write an empty block on demand | Each mistyped id costs an fsync on every replica, and anyone can trigger it. |
| Raft's read index: the leader collects a round of acknowledgements | It ties the client to the election protocol, and gives a browser nothing to verify. |
| Repeat `GetHeads` at a majority, with no new request | The client cannot tell which replica set is in force during a membership change, and the answers are unsigned. |
| Never say "invalid" before the message expires | A mistyped id takes a minute to report. |
| **Signed reports of a majority, bound to a nonce** | Chosen. It costs one round trip and one signature per replica, only on the way to an error. |

Replicas already held a read until their whole log was certified. That is what makes a majority enough: one of
them has voted for each certified block, and cannot answer without it.

## What a refusal can promise

The first draft treated every confirmed refusal as final. "Unknown process" is not: a copy that waits in a
paused scheduler is admissible as soon as the spawn lands. The same holds for an unknown module and an expiry
that is too distant. These causes are temporary, so the client counts the copies that it sent and those that were refused,
and says "invalid" only if they are equal. An escalated copy is never answered, so a message is not
escalated while its refusal is being checked.

"Expired" in an idle lane was the second wrong guess. A majority with late clocks and without the message is not
enough, because a block that only the leader holds can still be certified. The majority must include the leader that all
of them name, in one term. This still assumes that a leader's block time does not fall below a time that it has reported.

## Other instances

| Where | Wrong answer |
| --- | --- |
| Expiry check | "Expired" for a stored message, when a deposed leader lacked it and its clock had passed the expiry. |
| Module check | "Unknown module" from the registry of a deposed control leader. |
| `verify`, `dispute` | Exit code 2 for a process or slot that one replica lacked, also for `--from`. |
| `change_membership` | "Command sequence is 3, expected 2" from a lagging replica, or "expected 4" after an earlier attempt had applied the command. It now finds the command in the registry. |
| Uploads | "Not admitted" from a replica that lacked the admission. |
| Administrator commands, `spawn --scheduler` | A local check against a stale registry. |
| Two messages with one cascade id | `Rejected`, although the second is valid once the first completes. |
| TypeScript | Any refusal that two gateways, or the only one, agreed on. |

## Checks

The rules are `ReportCollector` and `ReportQuorum` in the protocol crate, without I/O, so the simulator runs the
code that the client runs. Every random run sends messages that expire within 4 s and probes them, and the
oracle requires that a quorum misses nothing certified before its query, and that nothing refused for good is ever stored.
The dispatcher around those rules runs against mock nodes, in a cluster test and in the black-box test, whose checker
compares every answer of "invalid input" with the assignments and the final logs.

| Check | Result |
| --- | --- |
| The cluster test against the first release's binary | "Unknown process" for a stored message in 3 of 3 runs |
| 100 simulator seeds | All pass, with 1,059 proven refusals and 6,013 proven slots |
| The same rules with a quorum of one report | 9 of 20 seeds fail. The first directed test passed even so, because the resumed leader caught up too soon. It now stays cut off from the other nodes. |
| `veract send` to a mistyped id, on a busy machine | 28 to 38 ms before, 30 to 36 ms after |
