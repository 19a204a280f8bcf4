# The explorer misstated payloads, processes and bids

**Found by** an independent model tester of the explorer.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Different payloads looked the same. | White space collapsed, and zero-width characters were printed, also by the command line. | Spaces are kept. Backslashes and invisible characters are escaped. Letters that only look alike are not. |
| No owner, pause or "held" if a message preceded the spawn. | Only slot 1 was read, and its absence was cached. | The log is searched, and the search resumes. |
| A failed spawn had a module that "can never change". | The entry was taken for its success. | The committee's answer decides. |
| An earlier slot showed today's module and controller. | The request named no slot. | It does, and the page says so. |
| "Its funds were released" while they were held. | The text followed from the output `outbid`. | It follows from the result of the `Release`. |
| A rival without an escrow stayed undecided. | It fails outside the auction's log. | The page reads its cascade. |
| With all schedulers down, storage nodes were told to check their disks. | Their shards were unserved, so they were demoted. | That notice is omitted while a whole role is down. |
| A file of 8 bytes had "a newer format". | The missing version was read as 0. | It is reported as incomplete. |

**Tests.** `explorer/test/accuracy.test.ts`; `excerpt_is_one_short_line`; `storage_node_is_not_blamed_while_all_schedulers_are_down`.

**Cost.** The module of an immutable process is shown only while its committee answers. Excerpts in the command line's text output double each backslash.
