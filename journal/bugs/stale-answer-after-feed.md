# TypeScript accepted an answer older than a slot that it had read

**Found by** an independent model tester of the clients. After a log or feed had delivered a debit, `runQuery` returned the balance before it.

**Cause.** The five calls that read logs and feeds did not record their slots as seen.

**Fix.** They do, before they return or yield a slot.

**Test.** "a slot from any log or feed makes an earlier answer stale" in `cluster/feed.test.ts`.

**Cost.** One update of a map per page or yielded slot. Not measured.
