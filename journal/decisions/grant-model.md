# Can an honest scheduler be convicted?

## Problem

A scheduler keeps nothing on disk, and a failover may replace proposals that it has signed. The fraud
rules must convict a scheduler that forks a log, and never one that only crashed or was paused.

## Model

`crates/models/src/grants.rs` has one process, two schedulers and two messages. The leader may grant
at any time and lose any uncertified suffix. Requests and proposals may be lost, delayed or
duplicated, and the fraud rules see everything that was ever signed.

| Schedulers | Requests | Proposals | Records | States | Result |
| --- | --- | --- | --- | --- | --- |
| Both honest | 3 | 3 | 5 | 886,116 | Nobody is convicted; slots are consecutive |
| One signs anything | 2 | 2 | 4 | 262,510 | Only it can be convicted; slots are consecutive |
| One signs anything | 2 | 3 | 4 | 3,553,320 | The same; run once, not in the test suite |

The rules needed no correction, and each is necessary:

| Removed rule | Result |
| --- | --- |
| Fencing of earlier grants | An honest scheduler is convicted |
| The nonce in a grant | An honest scheduler is convicted |
| Waiting for the grant's certificate | An honest scheduler is convicted |
| The continuity check | A slot is skipped or repeated |

I first guessed that naming the grant's hash would make the certificate unnecessary. It does not: a
duplicated request can recreate a dropped grant, with the same position and hash, after a different
prefix. Breadth-first search took 37 s to find that with the bounds of the first row, so the removal
tests use two requests and three records.
