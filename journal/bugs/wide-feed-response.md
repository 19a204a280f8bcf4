# A feed's response exceeded the TypeScript client's limit

**Found by** an independent model tester of the clients.

**How it showed.** With 800 shards and a result of 140 kB in each, `readProcessFeed` failed at the same cursor on every attempt. The command line read all of them.

**Cause.** A response has one page of every shard, and each page held at least one result. The client refuses more than 128 MiB. The gateway and the
Rust client held all those pages too.

**Fix.** A larger limit would only move the failure, since a JavaScript string ends near 512 MiB. A unit now ends a page before a row above its share, and the
client asks for that row singly once it is the next in its lane. Not every lane's row may fit in a response, so TypeScript lets a lane wait for older rows of another.

**First attempt.** With only that, the test took over three minutes on a loaded machine: for each response, storage read all remaining blocks once per shard. In a
lane of over 16 shards, a feed's first round now covers about 2 MiB of blocks. The test then took 30 s.

**Test.** "a feed with a large result in each of many shards is read".

**Cost.** Large rows come one at a time per lane, at two round trips each. No format changes, but a Rust client or gateway must know the new rule.
