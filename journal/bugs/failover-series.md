# One failover of a hot process started an endless series

An independent model tester of the core killed the scheduler of a process with 300,000 unexpired messages, at a round trip of 150 ms. The shard passed round the other three schedulers 13 times in 45 s.

**Cause.** A new holder fetched the message ids one page per round trip, latest expiry first, and refused every message whose page was missing. The client escalated,
the leader replaced the holder after 3 s, and the next one started again.

**Fix.** The leader has all ids, so it tells the holder that an escalated message had no slot as of its grant. The holder also fetches first the page that a refused message needs.
The deadline is unchanged.

The same mistake, work that outlasts a timeout and starts again, had four more instances:

| Instance | Fix |
| --- | --- |
| Escalation deadlines ran while a holder received its heads and channels. | The holder confirms the parts. Each confirmed MiB takes back up to 1 s, for one of a holder's consecutive grants. |
| Statuses queued behind the whole state, so the holder stopped confirming its grant. | The leader sends about half a second of parts ahead, and a part counts as a sign of the leader. |
| A failback discarded a substitute's load. | It waits for the load. |
| A page that took over 300 ms was requested again, and the copies delayed the next page. | The timeout follows the last page's duration, and doubles. |

**Cost.** Two new packets, `SnapshotProgress` and `AbsentMessage`. A state above 1 MiB takes a few more round trips. A dishonest new holder can delay its shards by a further second per MiB of their state, once before it is replaced.

One part or page still had to cross the link within 1 s: see [slow links](failover-on-slow-link.md).

**Tests.** `crates/sim/tests/simulation/failover/large_states.rs`, and the scheduler's `message_waits_only_for_its_own_page_and_an_escalated_one_for_none`.
