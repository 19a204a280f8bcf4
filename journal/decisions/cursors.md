# Cursors that name their history

**Problem.** A restore from a backup binds slots again. A feed that had read deposits of 200 and 300 went on with the third of the new
deposits 7, 8 and 9: its total was 609, and the state's 124. Readers kept only a slot. `log --follow` compared hashes, but only when
the next entry arrived, so it waited silently on a shorter log.

## What a cursor holds

| Option | Verdict |
| --- | --- |
| A restore counter in the registry | A tier that is rolled back by disk snapshots increments nothing, and it would also refuse the cursors that the backup holds. |
| The lane's height and block hash | Suits a feed of many processes, but a result does not name its block, and a restore that spares this process would refuse it. |
| **The slot and its log hash** | Chosen. Every entry, result and state answer already has both, and the hash covers the network and the process. No format changes. |

It does not say which process it belongs to, so the error for a foreign cursor names both possible causes.

## Linking a page of results to it

A result has its own log hash, but not its predecessor's.

| Option | Verdict |
| --- | --- |
| Add the predecessor to the result | Changes a signed format, and costs 32 bytes in every attestation of every hop. |
| Overlap pages by one slot | A unit keeps the state at which its replay stopped, so each page of a backfill would replay from the previous checkpoint. |
| Check the cursor only on reconnection | The Rust client reconnects invisibly, and a gateway's check is only its word. |
| **Read the entry of the page's first slot, beside the results** | Chosen. One small read per page, and no further round trip. A gateway passes on 41 bytes of it, which complete the preimage of the attested log hash, so TypeScript needs no certificate. |

Within a page, one quorum must have signed every slot, each member in one batch. Otherwise a gateway could join old and new batches.

A shorter log has no entry to compare. A waiting reader already fetched the head twice a second, and now compares it. A head has no
proof and may be stale, so a difference only starts the check, which takes a certified entry or a storage majority's reports.

## Other instances

| Where | Was |
| --- | --- |
| `audit --follow` | Waited silently on a shorter log, or retried a diverged registry for ever. |
| Both HTTP streams | Event ids were slots. A malformed `Last-Event-ID` silently restarted the stream, and every error of a stream was `unavailable`. |
| HTTP and TypeScript pages, `readEntries` | Consecutive pages were never linked. |
| A follower that starts at the end of a log | Had no hash until its first entry. It now adopts the one that it finds. |
| The TypeScript client's highest seen slot | Made every read of a shorter log time out, without the cause, until the log had grown back. |
| The registry version of a client or of `network.registry` | A diverged registry was refused without the cause. One that was merely ahead went unnoticed, so `policy show` listed lost pauses. A Rust client now asks for its own last record at its first synchronization, and confirms its absence with a majority. The survey does the same for every node. A TypeScript client has no cache, and notices only a divergence. |
| The explorer's process page | Kept the lost slots and their results. |
| The example indexer | Resumed by slot, and printed its balances after a failed feed. |

Checked and unaffected: `backup --base`, whose shared segments are verified against the new manifest's roots, and the pages of
`processes`, which are ordered by id.
