# Sites

## Problem

Across three regions a hop crossed regions up to three times: from the committee to the scheduler, on to the lane
leader, and on to the next committee. Placement did not know where nodes are. A region's loss could also take all three
holders of a checkpoint's objects (one shard in 27), or, with a `replication_factor`, a majority of a lane.

## How sites enter

| Option | Result |
| --- | --- |
| A field in genesis | It changes the bytes of version 1, and cannot be set on an existing network. |
| A label in each `node.toml` | Committees decide who may attest, so every verifier must derive the same ones. |
| Measured round trips | The same, and a node could choose its committees by delaying packets. |
| **An administrator command** | `network init` signs it, and each storage node submits it at its first start. |

A registry file beside genesis could not carry the command, because that file holds only certified records.

## Which sites get lanes

14 nodes in three regions have 2, 2 and 1 compute units. A lane in the third region would need a remote member for its
threshold, which costs a round trip on every hop. So only sites with a scheduler, a storage node and a threshold of
units get lanes. The price is that the other sites' schedulers stand by: with 4 schedulers, two may each serve two lanes.

Equal numbers of lanes per site were the first plan. They give half of a large network's work to a site of four nodes,
which is exactly the state after the first of several `set-site` commands. Lanes are therefore divided in proportion
to schedulers and units, nodes without a site count as a site, and lanes have no sites unless those sites hold half of
both roles. 400 schedulers, 500 units and 100 storage nodes get 7, 7 and 6 lanes, and 4 to 6 seats per unit.

Replica sets do not depend on a lane's site. A conviction can change that site, and only the administrator may change a
replica set. The lane's site follows its replicas instead.

## A lost site

Substitutes chosen by rendezvous score alone would scatter a lane over both remaining sites. Each lane has one fallback
site for its units, schedulers and leader. The registry does not know which schedulers are down, so the ranking puts the
lost site's other schedulers last; each offer to one would cost 400 ms.

## Results

In the simulator, with 14 nodes and round trips of 60, 80 and 140 ms. Times are the longest of a period, from the
submission of a five-hop cascade to the certification of its last slot, with one log of cuts in all cases.

| Case | ms |
| --- | --- |
| Without sites | 720 |
| With sites | 360 to 420 |
| Each of the three regions is cut off | 1,880; 2,695; 1,895 |
| It returns, while a scheduler went back after 1 s | 605; 1,065, and above 690 for 6 s; 790, for 3 s |
| It returns, and a lane goes back as a whole | 605; 855, for 2 s; 990, for 1 s |

The slowest cut had the control lane's leader in the lost region: 1.25 s for its election, and 0.8 s until the new
leader suspended the units. A return still pauses the moved lanes once. That pause coincides with the generation that
moves their leaders and with their schedulers' new grants, of which one took 287 ms to become active. The two were not separated.
