# Speed of the other operations

The market benchmark uses only streams and small messages. The
[operations benchmark](../measurements/earlier-figures.md#interface-performance) had one size for most operations and no subscriber, so
it could show neither superlinear cost nor polling. It now has 28 latency rows and 8 rates.

## Changes

The old and new readers ran alternately, three times each, in an optimized development build on a shared machine.
The two changes affect different rows.

| Change | Row | Before, ms | After, ms |
| --- | --- | --- | --- |
| Subscribers wait at the leader instead of polling | Subscriber, Rust | 24.3, 24.5, 29.9 | 4.8, 5.1, 4.6 |
| | Subscriber, HTTP | 40.0, 28.6, 23.7 | 5.1, 5.2, 4.4 |
| | Subscriber, command | 16.5, 25.3, 11.2 | 6.0, 5.2, 6.4 |
| Readers fetch and verify four pages ahead | 100,000 entries, Rust | 188, 176, 191 | 120, 130, 129 |
| | 100,000 entries, command | 347, 424, 394 | 341, 360, 373 |
| | 100,000 entries, HTTP | 316, 322, 328 | 358, 382, 403 |

- The poll interval was a tenth of the idle time, from 20 to 200 ms. These rows idle for only 350 ms, so they show its
  best case. Waiting costs a lane one map look-up per entry while it has a subscriber, and nothing otherwise.
- The command gains little, because it verifies and prints on one thread.
- HTTP pages use neither change, yet that row was slower each time. It follows the Rust row directly, and may have
  met different background work. This was not established.
- Subscriptions do not fetch ahead: a gateway would hold five pages for each stalled caller.

Two more changes were not timed by themselves. A trace of a running cascade slept 20 ms whenever a hop was not
ready; it now sleeps half the time since its last progress, up to that. Ids are formatted without an allocation.

## Guesses that were wrong

- A read after a write might wait for a follower's next heartbeat, 50 ms. The median was 1 to 5 ms; the tail was not measured.
- A trap, query or state root might cost time in proportion to the state. At 256 MiB they cost about the same as at
  1 KiB. Only the first roots after the state was built were slow, 43 ms in one run.
- The command's 15 to 20 ms might be one slow initialization. Its profile is flat, and a query opens six connections.

No row grew clearly faster than its input. The one quadratic cost was [loading a genesis](second-review.md).

## Left

| Gap | Evidence | Possible step |
| --- | --- | --- |
| A trace takes 0.7 ms per level | Two sequential requests per level | Let units find results by message id |
| 1 MiB takes about 25 ms to assign | Of 77 ms of CPU time in all nodes, the kernel takes 33, copies 12 and SHA-256 7. No copy has 2%. | Fewer buffers between the socket and the write-ahead log; none tried |
| HTTP logs of large payloads are five times slower than the Rust client | Sequential pages, base64, and an anchor that repeats the last payload | A binary response |
| A tree of 32,767 messages takes 549 ms | It took 336 to 385 ms at `5949088`, on another machine. Whether the code or the machine differs was not established. | |

These figures are from one run at `52e1a6e` on an idle machine, and the profile from `bench single --payload-bytes 1048576 --rate 20` on a busy one. Traps and writes
take 2.9 ms whatever the size of the state. The time per hop is 1.2 ms at depths of 10 and 100, and that per message 17 to 19 µs in cascades of 4,000 and 32,767.
