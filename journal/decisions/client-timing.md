# The client's timeouts, hedges and clock

All figures are from a shared 32-core machine at a load average of 50 to 200, at the lowest priority. Counts and
multiples of a round trip are reliable. Other times are not.

## Problem

- Of 100,000 concurrent queries of an idle counter, 94% failed. The 40 ms hedge timer ran while a request waited in the
  client's own queue, so each went to every node. A cancelled request also gave its window slot back while the node still worked on it.
- The client had 44 named timing constants, most of which assumed a round trip of a millisecond. At 150 ms every read was hedged.
- A new client's first message took about 13 round trips.
- A retry of an old cascade started at its first hop, and asked again for results that a unit was still replaying.
- A client whose clock was 61 s slow could not send.

## Hedges

| Attempt | Result |
| --- | --- |
| Start the timer at the send, and look at queued requests at doubling intervals | No query failed, but 100,000 took 125 s of CPU, and the timer wheel topped the profile. Once all nodes had been asked, each request also polled for new candidates. |
| Stages (connecting, queued, sent), where a queued request looks once a second whether its node still answers | 61 s. The cost per request still grew with the queue's length. |
| Only the first queued request has that timer | Chosen. Its CPU time was not measured separately. |
| A limit on concurrent calls per lane | Not built: one silent committee would block the lane's other reads. |

A request that leaves a stalled queue moves to the next node, and is not copied. An abandoned request keeps its window slot
until the node answers, or for 30 s. So a node never has more than one window of a client's work.

`bench market --query-rate 100000` still reports 73% failed here (77% before). The benchmark counts a query as failed if 65,536 are
outstanding when it is due, and this machine answered about 5,000 a second. That is throughput, which this change does not raise: each query
is three requests and two signature checks. [Batches](query-batches.md) changed that.

## Constants

| | Before | After |
| --- | --- | --- |
| Named durations and factors in `crates/client/src` | 44 | 27 |
| Retry schedules | 5 | One `Backoff` with two slopes |
| Round-trip estimates | None | One per node |

One more, for explaining a pause, was added separately. About a dozen small multipliers in `timing.rs` and `pacing.rs` derive the rest. They were
chosen so that on one machine the dispatcher's delays stay those that [recovery](recovery.md) had tuned. The dispatcher uses
the shortest round trip, not the smoothed one: the assignment latency already reflects load, and counting it twice would delay failovers.

The first sample is the TCP handshake, which even a paused node's kernel completes, so a paused node is still passed after 40 ms.
A proxy answers that handshake too soon, so the first response replaces it as the minimum.

## The first message

`veract send --wait` to a counter, through a TUN device that delays packets. Five runs each, not alternated, in milliseconds:

| Round trip | Before | After |
| --- | --- | --- |
| 0 | 32 to 42 | 34 to 53 |
| 50 | 750 to 790 | 228 to 284 |
| 150 | 1,861 to 2,230 | 626 to 632 |

| Change | Round trips saved, by count |
| --- | --- |
| Frames follow the hello without waiting for the reply | 1 per connection |
| Any replica that knows a leader gives the first registry and holders | 3 or 4, up to twice |
| The status and the registry are requested together, and the status's version replaces the last, empty registry request | 2 |
| The lane's replica and the shard's home are dialed beside the control lane's replica | Up to 6 |

Four remain: TCP, TLS, one request and the message. Sending the message blindly to the home would save one more. It was not built:
the expiry needs the network's time first, and a copy at a wrong scheduler weakens a later [refusal](refusals.md).

Three of the four went to a random replica, which across three regions is usually far. A new client now sends its first status and registry requests to three replicas, of
different sites if it knows them. By count, a far scheduler then costs three round trips instead of four, and a near one no far round trip before the commit. This was not timed.

A check of the cached registry against the control lane's leader briefly added three more, for a new connection. It now travels with the first request.

## Finding holders after a region's loss

On 1,000 nodes in three regions, new grants were active 1.7 s after one region was cut off, yet assignments waited 7 s, which is exactly the timeout of a status poll. A lane had one poll at a time, and it accepted only a leader's
answer. The live replicas still named the lost leader, so the poll went on through the lost region's 33 consecutive ids, with a growing hedge delay for each.

| Change | Reason |
| --- | --- |
| Any replica's holders count, and the latest certified time wins | A poll never waits for an election. |
| Replicas are shuffled, and a late node's site goes last | Failures are correlated by id and by site. |
| A hint to a leader that has failed the request ends the round | The other replicas would give the same hint. |
| While messages wait and the status is over 2 s old, a random replica is asked | Clients inside the region waited 10 s after it had returned. By reading, they kept asking a local replica that was catching up; no counter confirms that. |

A hedge also skips any node that has answered `Overloaded` in the last second.

## Retries of a cascade

An unsettled cascade's tracker is now kept for 30 s after its last caller has left, unless a conviction voids it or its results would fill half of a
memory budget. Each queue of pulls remembers its outstanding items. A unit's own repeated replays are a separate matter.

## The clock

| Option | Verdict |
| --- | --- |
| Take the time from every leader status | A leader that has lost its quorum reports its last block's time, which in an idle lane may be hours old. |
| Sign again after a proven "expired" | A clock that is 55 s slow would still give messages 5 s to live. |
| Believe the local clock if one replica agrees within 2 s, and otherwise a majority's median | Chosen. A correct clock costs nothing. |

## Verifying a cascade

`verify --message` made two requests per message, one of them serial and a scan of a whole block. It now looks up the slots of one depth together,
reads neighbouring slots as one range, and replays processes in parallel. For 8,191 messages, three runs each: 13.8 to 16.9 s before, and 0.70 to 0.76 s after.
A chain still costs two round trips per hop.

## The resulting timeouts

The client estimates each node's response time, as TCP does. Two values follow from it:

| Value | Definition | On one machine | At a round trip of 150 ms |
| --- | --- | --- | --- |
| Hedge delay | Twice the smoothed response time plus its variation. It grows with the node's load. | 40 ms | 340 ms |
| Step | 20 ms and twice the shortest round trip | 20 ms | 320 ms |

| Condition | The client |
| --- | --- |
| A read is unanswered for the hedge delay (1 s more for pages, several results and blobs) | Also asks the next node. While such a response is arriving, that waits for the last third of the timeout. |
| A module or fraud proof has more than 32 KiB | Sends it once the node has answered that it leads. Asks the next node after its transmission time at 32 KiB/s, and at the latest in the last third of the timeout |
| A node has refused a request as overloaded | Sends it no hedge for 1 s |
| Four or more queries of one shard are in progress | Collects further ones for 4 ms, and sends them as a batch with the same signed answers |
| A batched query finds the same head as the last one | Reuses that verified answer |
| A node has 1,024 unanswered reads (8 for pages and blobs), abandoned ones included | Queues further ones. They are not hedged, and move on only if the node answers nothing for 1 s. |
| A message is unassigned for a step (at least 1 ms per replica, and the assignment latency up to 200 ms), or its cascade stalls | Polls the lane leader at that interval, or another replica if the leader is silent or its status over 2 s old, and resends when the shard's grant changes |
| A cascade makes no progress for 8 steps and 16 assignment latencies (an eighth of that after a failover) | Asks storage for slots, and each committee member once for each result; after 1,024 look-ups that find nothing, for 128 cascades per second |
| A node is overloaded | Retries with jitter, backing off to 1 s, and sends a scheduler fewer messages at a time |
| A lane has no leader, or a scheduler no grant | Retries with jitter, backing off to 250 ms |
| 8,192 messages sent to one scheduler are incomplete | Holds further messages for it until some complete |
| A message has no assignment after 1 s and 8 steps | Escalates it to the lane leader, in batches that double from 16 to 1,024 until one is assigned. If it has expired, asks storage for the verdict. |
| A wait for settlement times out or is cancelled | Keeps the verified results for 30 s, so that a retry at the same client or gateway continues from them |
| A log subscriber reaches the end of the log | Waits at the lane leader, which answers when the next slot is certified |

A new client's first message takes four round trips and the network's own time: TCP, TLS, the registry together with the
shard's holder, and the message. `load_network_state(Some(process))` makes the first three.

### TypeScript

A request that fails, or whose proof does not hold, goes to the next gateway. After 2 s without an
answer, the next gateway is asked as well; while a response is arriving, that waits for the last third of the timeout. A retry sends the same signed bytes, so a message takes at
most one slot. A subscription resumes at another gateway after an error or 20 s of silence, and throws `UnavailableError` if every stream is refused or invalid for `timeoutMs`. A page that keeps arriving has 60 s, and twice as long at each retry.
For `readLog`, `readResults` and `readProcessFeed`, the time during which a page arrives extends `timeoutMs` by up to twice its value. That bound doubles whenever it ends a call, so a retry with the same client gets further.
A body of 64 KiB or more is accompanied by a `HEAD` request. If the gateway answers that from storage, the body goes to a second gateway only after its transmission time at 32 KiB/s, and at the latest in the last third of `timeoutMs`. An upload must end within `timeoutMs`.

`connect` loads the registry. If no gateway supplies it within a third of `timeoutMs`, later calls do, and until then `client.registry.convictions` throws
`UnavailableError`. `Client.create` takes the same options, and makes no request.
