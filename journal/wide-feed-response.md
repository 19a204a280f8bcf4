# A feed's response can exceed the TypeScript client's limit (open)

**Found by** an independent model tester of the clients.

**How it showed.** With 800 shards and a result of 140 kB in each, `readProcessFeed` failed at the same cursor on every attempt. The command line read all of them.

**Cause.** A response has one page of every shard, and each page holds at least one result. The client refuses more than 128 MiB.

**Why it is open.** A larger limit only moves the failure, since a JavaScript string ends near 512 MiB. The gateway cannot leave pages out: the client advances
only with a page of every shard, and a signature covers a page's rows as a whole. A fix needs units to sign pages that end before their first result. None was attempted.

**Test.** "a feed with a large result in each of many shards is read", an expected failure.
