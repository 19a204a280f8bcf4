# Flow-control mechanisms of the whole system

The aim was one form of backpressure, one estimator and one pacer. **It is missed.** This list comes from reading the three versions. It leaves out fixed size limits, such as those of
queues and connections, and the limits that the [policy](owner-policy.md) sets for an owner.

| Mechanism | `e729916` | `3f68109` | Now |
| --- | --- | --- | --- |
| **Windows** | | | |
| Client: unsettled messages per scheduler | Yes | Yes | Yes |
| Scheduler: open cascades | Yes | Yes | Yes |
| Scheduler: bytes and time in flight | Yes | Yes | Yes |
| Unit: deliveries per channel | Yes | Yes | Yes |
| Lane leader: uncertified blocks | Yes | Yes | Yes |
| Credit: uncertified bytes | | Yes | Yes |
| Credit: uncertified client messages | | Yes | Yes |
| Scheduler: uncertified deliveries per cascade | | | Yes |
| Transport: unacknowledged datagrams | | Yes | Yes |
| **Pacers and budgets** | | | |
| Proposals | By the scheduler's own lag | By the credit | By the credit |
| Adaptive proposal budget of a lane | | Yes | Replaced by a held interval in steep bursts |
| Blocks; pushes; certificate feeds; results; disk writes in the background | Five | Five | Five |
| Client: submit packets; look-ups | Two | Two | Two |
| A unit's appends | | Yes | Yes |
| **Estimators of the commit latency** | | | |
| Raft leader: base and average | Two | Two | Two |
| Lane leader: base | Yes | Yes | Yes |
| Scheduler: base | Yes | | |
| Scheduler: last receipt | Yes | Yes | |
| Unit: confirmation latency | Yes | Yes | Yes |
| Client: assignment latency | Yes | Yes | Yes |
| **Totals: windows; pacers; estimators** | 5; 8; 7 | 8; 10; 6 | 9; 10; 5 |

A scheduler now takes its one commit latency from the credit, for resends, the cascade window and the limit per cascade.

## Why the cascade window stays

The credit sees only storage. With storage healthy and the compute units saturated, no lag rises, and without the window 84 to 89% of the bids [never settled](overload.md#many-clients).
A credit could replace it only if units reported their backlog to the leaders of all lanes at which cascades start, which is a new mechanism with more packets.
The window needs none: the scheduler relays those results anyway. Both end in one admission check, `get_admission_time`.
