# Slow readers stopped a gateway's reads

**Found by** an independent model tester of the clients and limits.

**How it showed.** 32 connections that read a module of 8 MiB at 8 kB/s made every read of logs and results fail with 503.

**Cause.** A response kept its part of the memory budget until it was written.

**Fix.** Large responses and events leave in chunks. If a request finds no memory while unread ones hold over half of the budget, the one
that would end last is dropped. A minimum speed was rejected: readers just above it would do the same, and it would cut off slow links on an
idle gateway.

**Tests.** `unread_downloads_do_not_keep_out_other_readers`, `request_evicts_only_the_slowest_transfer`.

**Cost.** One more copy of each large response. On a full gateway the slowest download fails.
