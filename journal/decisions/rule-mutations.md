# The rules of the storage tier, and their mutations

## Problem

A model shows that a rule is needed, but not that the product has it. At `e729916` all simulations passed with ten of the cuts' checks removed.
So each rule has a table in `scripts/mutations` that removes it, and names a test of the product that then fails. This entry lists them by rule.

## Votes, threads and hops

| Rule | Mutations |
| --- | --- |
| A voter has checked the schedulers' signatures and the admission rules, and has fsynced the blocks. | `replica-signatures`\*, `replica-admission`\*, `fsync-before-vote` |
| An unverified proposal is an ancestor of a verified one, from the same scheduler. | `proposal-link`, `vouching-scheduler` |
| The lane leader verifies every signature. | `leader-signatures`\* |
| A led lane, the cuts and requests never wait for each other. | `direct-certificate`, `request-rounds`\*, `committed-reads` |
| A leader starts only after its node has truncated all lanes, and appends nothing after the next truncation. | `start-certificate`, `leader-fence` |
| Measured speed chooses the leaders of the cuts and of the control lane. | `slow-raft-leader`, `starved-raft-leader`, `stalled-checks`\*, `separate-roles` |
| Every handler runs ahead. | `slow-run-ahead`, `early-load` |

## Cuts

| Rule | Mutations |
| --- | --- |
| A cut is closed. | `cut-closure`, `replica-closure` |
| A generation's base is the preceding cut. Nobody works in it before its certificate. Replicas sign only their current term. | `generation-base`, `start-certificate`, `vote-term` |
| A cut counts only after its blocks, also after a restart. Uncut blocks count for nothing. | `blocks-before-vote`, `cut-without-blocks`, `void-reads`, `certified-entries` |
| An appointment names an incarnation. Each height of a generation has one block. Confirmations come from certified state. | `incarnation`, `leader-fence`, `pushed-generation`\*, `certified-confirmations`, `fork-confirmation` |
| A generation replaces every grant by its derived successor. | `successor-grants`\*, `successor-nonce`\* |
| An entry's attestations have equal premises, of this generation or under a cut. Units execute only their leader's blocks. | `equal-premises`\*, `premise-generation`\*, `tentative-sender`\* |
| A false premise costs one rollback. | `false-premise-detection`, `distrust-by-schedulers`, `distrust-by-leaders` |
| Each sender has a byte credit, and no block is executed early while its lane's pushes queue. | `byte-credit`, `unit-byte-credit`, `no-early-execution-while-pushes-queue`, `heavy-premise`, `heavy-cut` |
| The tentative window is bounded in bytes and time. | `tentative-bytes`\*, `tentative-window` |
| The first cut adopts the largest closed prefix among a restart quorum. | `adoption-quorum`, `adoption-closure`, `adoption-membership` |

## Disturbances

| Rule | Mutations |
| --- | --- |
| Silence replaces a leader while a majority answers, however many are silent. | `silence-is-a-failure`\*, `silence-needs-a-majority`, `joint-failures` |
| Lateness does not, unless the leader's blocks are missing. | `lateness-is-no-failure`, `late-lane-thread`\*, `heavy-push-timeout`, `missing-blocks`\* |
| A planned move voids nothing. Moves are batched, and a return alone moves no leader. | `stop-before-a-move`, `site-returns-together`, `no-move-for-a-return` |
| A slow or unreachable leader or scheduler gives up its role. | `slow-lane-leader`, `unreachable-lane-leader`, `slow-raft-leader`, `slow-scheduler` |
| Each repeat doubles the exclusion. | `leader-backoff`\*, `remembered-exclusion`, `slow-scheduler-exclusion` |
| Only a leader's measurements or two units count. | `two-reporters`\*, `isolation-needs-silence-of-all-units`, `no-blame-while-the-commit-lags` |
| A successor that is no faster ends the moves, and exclusions are bounded. | `futile-moves`, `slow-scheduler-trial`, `slow-scheduler-bound`, `lane-keeps-its-site`\* |
| Catch-up is paced, and comes from no leader. | `paced-sources`, `catch-up-spares-leaders`, `live-sources`, `pushes-while-lagging`\*, `leaders-serve-no-reads`\* |
| Roles return after it, a few at a time. | `returning-node-is-no-relay`, `gradual-failback`, `return-groups` |
| Leaders give credits in proposals and bytes. Schedulers share them by owner, and refuse the rest before signing. | `proposal-credit`, `client-credit`, `credit-shares`, `overload-refusal` |

Two rules of the design have no mutation, because they are not built: catch-up still checks signatures below a certificate, and a slow cut leader
deposes itself by its voters' measurements, instead of being deposed by them. [Generations](generations.md) has the reasons.

## Gaps that the list found

The starred mutations were added with this list. Some use an existing test. New tests cover a replica's admission check, a push of another generation, a leader's
missing blocks, and these:

| Rule | Why no test noticed |
| --- | --- |
| The byte bound of the window | One grant's credit ends at 19 to 24 MiB, below the bound. The test needs two grants. |
| The successor's nonce | In the rollbacks that were tried, no kept proposal had lost its receipt, so the scheduler already knew the count. |
| A unit takes tentative blocks only from its leader; one report suspends no unit | No honest node sends either, and the simulator's liars do not. |

The scenario of a lost block also passes without any successor grants. A storage test catches that.
