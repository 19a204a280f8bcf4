# A failover repeated on a slow link

**Found by** the model that fixed [the endless series](failover-series.md), by reading.

**How it showed.** In the simulator, with 200 kB/s from the leader to each scheduler, a shard with 1.6 MB of message ids got one grant after another. One with 3.1 MB took no message in 50 s.
Real nodes behind a proxy of 400 kB/s moved a shard with 2.9 MB 31 times in 45 s, and took no message. With the fix they moved it twice, and took the message after 13 s.

| Cause | Fix |
| --- | --- |
| Progress counted only in whole parts of up to 2 MB. A holder that heard nothing for 1 s stopped confirming its grant, and its load was discarded. | The leader splits each part into packets of 512 items, and each one counts. |
| A page held a whole expiry second, up to 9.6 MB. It silenced the leader in the same way, and a repeated request fetched all of it again. | Pages are ranges of (expiry second, message id), sized for 0.5 s. A retry continues at the last loaded key, also at another leader. |
| The leader sent 1 MiB, or half a second of parts, ahead. Statuses queued behind that, and so did an offer, which expires after 0.4 s. | It sends 128 KiB, or 0.3 s. Pages are requested after the parts. |
| Below 1 MiB/s, an escalation replaced every holder before it had loaded. | The required rate halves with each holder that is replaced during its load, down to 128 KiB/s, until one finishes. |

The last row does lengthen a deadline. A load cannot survive that retry, which goes to another scheduler, and the leader cannot tell a slow link from a censor that pretends to have one.

**Failed attempts.** With the smaller packets and a window of 0.5 s, `state_that_outlasts_an_escalation_…` failed, because an offer expired in the queue.
A timeout from the last page's duration alone repeated each larger page.

**Cost.** A state above 128 KiB takes a few more round trips, and the first page comes one later. From a round trip of 0.3 s on, the window does not grow. After three colluding holders in a row, a fourth can delay its shards by 8 s per MiB of their state.
`RequestPage` and `Page` changed within the unreleased wire version. Below about 128 KiB/s, a failover of a large shard can still repeat.

**Tests.** The three with `slow_link` at the end of `crates/sim/tests/simulation/failover/large_states.rs` failed without the fix.
`bounded_pages_of_alternating_replicas_hold_each_message_once` and `log_parts_have_the_listed_sizes` check that no item is omitted.

**Still open.** Below the lowest required rate, the escalation of a waiting message replaces each holder during its load. In the simulator, a shard with 2.4 MB took no message in 200 s at 100 kB/s. One with 3.1 MB took one within 50 s at 140 kB/s.
The expected failure is `failover_of_a_large_shard_ends_on_links_of_100_kb_per_second`. It passes with a fourth halving, which was not adopted: that only moves the limit, and doubles the delay that a censor can cause. Five halvings did not help at 60 kB/s.
