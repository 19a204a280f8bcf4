# Confirmed heights

**Problem.** Independent model testers found six calls that took one replica's height, head or list as complete. Earlier fixes had added a majority check to one call at a time, and each new feature omitted it.

**Decision.** Only `TipCollector` constructs a `ConfirmedHeight`, from the tips of a majority. The verifier's data source has no other height, and the requests for lists and for a confirmed head
carry its prefix, which a lagging replica refuses. `stale_replicas` calls the commands and routes beside three kinds of stale node, and `stale-gateway.test.ts` the TypeScript client beside a stale gateway.
Both fail for a call without a row. Rust and Python have no table of their own: the commands and routes use the same client.

| Option | Why not |
| --- | --- |
| The highest certified height in a majority's statuses, as feeds used | A majority without the leader can lack the last certificate, which a client already holds. |
| Signed reports, and then a replica whose last block has their time | Block times need not increase strictly. With validators, each report also costs two further requests. |
| A height in the signed report | It changes a proof that the released TypeScript client decodes. |
| Require a majority for every read | A read that names its last slot is useful in a partition, and costs one round trip less. |

## Wrong guesses

- **The first tip was the end of the replica's log,** like a report's. A tester filled all disks under load: the pushed blocks never got a cut, so every list and audit timed out, although reads must continue.
  A replica votes for cuts, so a tip now ends at its last cut. A report without a message does the same. One about a message cannot, because a later cut may still include those blocks.
- **A registry's version was enough to rank reports.** A node that missed a restore can report a higher one. The recovery epoch now comes first.
- **A stale first responder and a lost record looked alike.** The first must not fail a new client, and the second must fail a running one. So a client relies on its records once a majority has confirmed its history.
- **An empty or filtered output named its end.** It names nothing, so such reads need the majority too. The table found the same in `policy show`.

## Cost

Milliseconds on an idle cluster of five storage nodes: the medians of three alternating rounds, of 30 requests or 8 commands each. The machine had a load of 110 to 150 on 32 cores. `e4fe83b4` was a release build
and this change a development build, so the first two rows, whose code is unchanged, show the noise. No run had a slow link, where each check adds one round trip to a majority, or messages in flight, where it also waits for one certificate.

| Call | `e4fe83b4` | With confirmed heights |
| --- | --- | --- |
| `GET state` | 4.0, 3.0, 2.8 | 2.9, 3.9, 4.3 |
| `GET results` of one process | 4.5, 5.9, 3.9 | 5.6, 5.2, 4.9 |
| The same, with a range beyond the head | 1.7, 1.7, 1.6 | 3.8, 3.5, 3.1 |
| `GET code` | 3.2, 3.2, 2.8 | 4.3, 5.3, 4.8 |
| `GET processes` | 2.7, 2.8, 2.5 | 3.2, 3.8, 3.4 |
| `GET processes/search` | 1.8, 1.6, 1.7 | 2.8, 2.5, 3.0 |
| `GET results?owner` | 21.3, 21.8, 27.2 | 28.3, 27.0, 26.1 |
| `veract state` | 28, 38, 38 | 34, 28, 33 |
| `veract log --to` beyond the head | 30, 20, 29 | 30, 42, 44 |
| `veract processes --owner` | 39, 47, 28 | 61, 43, 39 |
| `veract results --owner` | 79, 89, 59 | 109, 86, 80 |
| `veract usage` | 281, 231, 220 | 371, 254, 235 |

Without a majority these calls are now unavailable, and every command but `send` first waits about 2 s for one. With ten or more storage nodes and full disks, TypeScript's `readCode` and an empty `readResults` are unavailable too,
because a node that is no validator reports only on its whole log.

**Not solved.** A caller that reaches only a node which missed a restore gets that node's log. Nothing that it reaches knows of the restore, unless it [reaches a worker](../bugs/missed-restore-serves-lost-slots.md).
