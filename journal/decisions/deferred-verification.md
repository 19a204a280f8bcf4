# Fewer signatures on a hop

## Problem

At 60,000 messages/s the units signed 47,000 `Deliver` packets a second. A scheduler verified each on arrival, at 32 µs instead of the 13 µs in a batch, and also the third attestation, which no proposal uses.
The lane leader then verified the used ones again.

## Decisions

**A scheduler verifies when it builds a proposal,** in one batch, and only what the quorums need. Until then the connection says who sent a packet, so a false signature displaces only its sender's own attestations.

- The batch only saves time. `find_quorum` verifies whatever it still needs, so no choice of the batch can put a false signature into a proposal.
- After a failed batch each signature is checked alone, and the forger is ignored for 1 s. So one unit costs a scheduler one such repeat per second, and no delivery waits for it.
- An escalation comes through the leader, so it is still verified on arrival.

Not built: leaving the check to the leader. Its refusal ends the grant, so one unit could stall any scheduler.

**A unit signs a block's deliveries to one lane once,** and that lane's leader remembers its last 1,024 valid signatures. The second proposal of a block, for which the first waits, then has little to verify.

## Results

The method is that of [the event loop](event-loop.md). Stored bytes vary by about 40 in runs this short.

| Change | CPU, µs | p50 / p99, ms | Stored bytes |
| --- | --- | --- | --- |
| Checks on arrival | 225, 221 | 38 / 55, 37 / 60 | |
| In one batch | 214, 213 | 39 / 54, 41 / 55 | |
| Later: a signature per packet | 204, 197, 198 | 38 / 53, 36 / 52, 37 / 52 | 498, 494, 506 |
| One per lane | 199, 194, 195 | 35 / 57, 34 / 49, 34 / 47 | 527, 566, 555 |
| One for all schedulers | 207, 200, 191 | 36 / 49, 35 / 47, 34 / 50 | 584, 590, 602 |

The batch saves 4%. One signature per lane saves 2% and 3 ms, for a tenth more bytes in the log, because each packet needs proof hashes.

**Those bytes matter on a slow link.** In the simulator's burst on links of 250 kB/s, the p99 rose from below 250 ms to between 330 and 409 ms.
So packets share a signature only if they average four messages, with which that test passes again. The table was measured without this limit, and the gain with it is probably smaller.
