# Who validates a lane, and what the other nodes answer

## Problem

With [validators](../../docs/validators.md), five nodes per lane have its state. Everyone must find them, they must be replaced when they fail, and a refusal must still rest on a majority of the tier.

## Placement

The count is an administrator command, so genesis files and network ids are unchanged. The placement is incremental, like that of replicas, and reuses their balancing.

| Question | Choice | Rejected |
| --- | --- | --- |
| The default | Five from ten storage nodes on | Five on any tier: a tier of five that replaces a node has six for a while, and would switch protocols twice. |
| A suspended validator | Keeps its assignment, and its substitute leaves when it returns | Placing anew over the active nodes: the balancing would give the returned node other lanes, each with a whole history to index. |
| The record of a suspension | That of compute units, which released clients already decode | A new record, which every released SDK would refuse after the first failure |
| The fifth validator | Where the lane has the fewest, but no site gets twice its share | Always in a third site: a single tie-breaking node would validate every lane. |

The draft said that a substitute counts from the next generation. That breaks before it makes: one `set-site` can replace all five, and the lane would wait for their replay. So nodes report their readiness, and a generation keeps
one former validator for each assigned one that is not ready. A change from 5 to 3, 11 and 4 validators under simulated load causes no rollback.

A lane without two ready validators has a vacant leader in the generation, so a new cut leader sees that in its log. A leader that has lost its last second signer costs one rollback, because other lanes' blocks may depend on its own.

## Reads

| Option | Cost |
| --- | --- |
| Only routing by the registry | The registry names nodes that are not ready yet, and a client may have an old one. Each caller would need a search for the nodes that serve. |
| Only forwarding | Most reads take two hops, and their pages share links with blocks. |
| **Both** | Callers prefer the registry's validators, and any node that cannot answer forwards. The gateway uses the Rust client, so the TypeScript SDK only had to decode the command. |

The status is not forwarded: clients compare the statuses of a majority to detect a deposed leader, and forwarded ones would all be that leader's.

A compute unit polled all lanes with one request. It now polls each lane, as under a `replication_factor`. That keeps the polls per storage node within the same budget, so on 1,000 nodes the interval grows from 100 to 500 ms.
A node that fans one poll out would save the unit's packets, but none at the validators, and each poll would wait for the farthest lane. That was not built.

## Reports and denials

They follow the [model](denial-model.md), with two changes.

- A validator answers with its ordinary report, about its own later block, and the asking node needs two that **agree**. What a longer certified log lacks, the fixed block's prefix lacks too. Taking the maximum of two answers, as
  clients do, would have let one validator put a false slot or spawn into the reports of the whole majority.
- After a rollback the node does not start again. It returns a retryable error, as a validator does, and the client asks again.

## Random runs

With three or five validators, 439 of 440 seeds passed, with and without deletion and three regions. Seed 1076 with deletion stayed slow after its faults, and broke no promise. It ends with two compute
units that are distrusted for a false premise and never convicted. A seed without validators has failed in that state too, because [the distrust never ended](../measurements/weakened-tests.md#unexplained-results).

## What went wrong

- **A report failed whenever its block was uncertified.** The check that a block still exists looked only at decoded blocks, so every opaque one counted as voided. Clients retried until the lane was idle, and 280 random seeds passed.
  The directed test of the model's rule "fix the last block" found it.
- **The last of five erased validators was replaced after 60 s, not 1 s.** The first guess was that a dead node had become a substitute. Suspending every silent node changed nothing: the five had sent their last statuses up to 200 ms
  apart, so four were suspended first, and the lane then no longer lacked two. The simulated test had passed by its timing. Nodes that have been silent for 600 ms now join an urgent suspension.
- **Substitutes waited 5 s for the snapshots of the dead.** They now ask no suspended node.
