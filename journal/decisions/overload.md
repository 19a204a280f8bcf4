# Goodput at three times capacity

## Problem

The [robustness checks](../measurements/robustness-checks.md) offered eight nodes on one core three times their
capacity, and 54% and 98% of the bids did not settle. Deliveries had priority over client messages only
within a full proposal, and the schedulers were never the bottleneck, so they admitted every bid.

## Attempts

One run each. The large test is `bench market --rate 800000 --duration 8` on the standard cluster,
whose capacity is about 260,000 messages/s.

| Change, added to those above it | Result |
| --- | --- |
| A scheduler admits only 200 client messages/s while nothing that it admitted 250 ms ago or later has a result | One core: everything settled, at 12,400 messages/s. |
| The client keeps at most 8,192 unassigned messages per scheduler, and searches storage only for sent ones | 700,000/s for 5 s settled at 260,000/s. The large test did not finish. |
| The client does not escalate messages that it holds back | No visible gain. We had guessed that their missing watches caused the replays. |
| The client's window counts unsettled cascades instead of unassigned messages | The large test settled everything at 238,000/s in 13.7 GB, and its audit passed. |

Counters explained the second row. Compute units serve processes in turn, so quiet processes answered
quickly while hot ones queued, and the throttle saw no lag. 250,000 cascades were open at once. The client
missed their results, and the units replayed logs to answer its requests.

## Many clients

That limit was per client, and the throttle admitted 200 messages/s whenever a committee was down. The next test
has 16 generators that offer 60,000 messages/s for 15 s (about 75,000 bids) to the standard layout pinned to two
cores. Offered 18,000/s, it settles 16,000/s. The machine was busy with other work, the generators filled their own
two cores, and the builds are `dev` ones, which also differ by unrelated changes such as speculation.

| Design | Unsettled after 90 s | Goodput, messages/s | Node memory |
| --- | --- | --- | --- |
| Throttle and client window (`c721365`), three runs | 63,176; 64,280; 66,872 | Collapsed, with about 35 elections a run | 3.5 GB in the first |
| 8,192 open cascades per grant (`1185b90`), one run at 75,000/s for 25 s | 147,392 of 156,000 | Collapsed | 4.1 GB |
| **Adaptive limit per lane** (`9f62b02`), three runs | None | 14,700; 13,600; 15,100 | At most 2.9 GB |

I expected the fixed window to do, since the same number had worked in the client. On two cores it holds about 20 s of
work. Hops then outlast every timeout: replicas campaign, proposals miss their timestamps, and each new grant began
with an empty window. So the limit follows the result rate and binds once the mean hop takes 200 ms, and the window
outlasts grants. The same commit made clients poll, escalate and look up less in a slow lane; those gains were not
separated. In the first run, the generators' median settlement times were within 6% of each other.

| Choice | Reason |
| --- | --- |
| Shares per connection, not per key | Keys are free, and connections are limited. |
| A target for the hop, not the cascade | Long cascades on a slow network would shrink the window without any overload. |
| A result counts after two reports | One unit could otherwise invent children and keep the window full. |
| Stalled cascades stay in the table | If they were dropped, hops longer than the timeout would never be seen, and the timeout could not grow. |
| Messages wait before they are refused | Each retry costs another signature check. |

The client's rule against escalating messages that it holds back is gone. It sends a watch with the escalation instead.

One bug of the new window: cascades of a refused proposal stayed open, and blocked their own resubmission for 1.1 s
after a leader change (`cascades_of_a_refused_proposal_are_not_open`).

## What remains

The window is now shared by owner first, and [credits](credits.md) protect storage.

Scheduling is not wholly independent of execution. While one committee is down and others work, its senders get one
window per stall timeout: 1,280 messages/s at the smallest window and timeout, and less if other hops are slow.
