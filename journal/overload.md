# Goodput at three times capacity

## Problem

The [robustness checks](robustness-checks.md) offered eight nodes on one core three times their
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

## What remains

The last limit is in the Rust client. Many clients that together hold hundreds of thousands of cascades
on a few hot processes can still slow settlement this way, although every message is still delivered.
A scheduler should count open cascades per owner.
