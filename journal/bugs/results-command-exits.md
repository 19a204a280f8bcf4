# `veract results` exited wrongly in two cases

**Found by** independent model testers of the SDKs and of the clients, as leads.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `--from 9` on 4 slots printed nothing and exited with 0, where `log` exits with 2. | It never checked the slot. | The slot before `--from` must exist. A program that polls from the slot after its last one keeps working. |
| `--follow --decode` exited with 3 in an outage of storage. | Decoding reads the page's entries outside the loop that retries. | That read is retried, and continues after the results that it has decoded. |

**Tests.** `feed_has_every_slot_once_across_pages_a_restart_and_a_failed_member`, which expected the empty success, and
`follower_of_decoded_results_outlasts_a_timeout_of_their_entries`. That test first depended on a sleep of 500 ms, and passed without the fix if the follower was slower.
It now resets each connection that carries a large entry in the middle of the page, which only decoding reads.

**Cost.** A script that reads from far beyond the log gets exit code 2.
