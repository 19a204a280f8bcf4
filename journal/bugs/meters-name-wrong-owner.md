# The meters can name the wrong owner, or none (partly open)

**Found by** an independent model tester of the clients.

**How it showed.** A loop kept one request of 2,500 bytes in flight to another owner's service, which answered with 32,000. The service's owner was throttled, and
its other users waited up to 26 s. Separately, timers that sent through a second key's process in another shard stored five times the limit without a throttle.

**Cause.** Below 16 messages in a slot, the first sampled owner counts as the cause of a flood. A timer is charged only for its own owner's traffic in other shards.

**Fix.** The timer's committee tells the other shard what to charge, but that traffic is not held. The loop stays open: [an attempt to spare the service's users](../decisions/shared-runaways.md) let a second key leave the throttle, and was removed.

**Why the record can still name the service.** These options were compared on paper, and none was built.

| Option | Why not |
| --- | --- |
| Record the exact first sender | The stranger sends the first request to the service as a client, as the test does. |
| Blame the owner that sends less | The stranger sends the larger messages instead. In a loop of two processes, the log does not show which one serves. |
| Charge a timer for other owners' traffic | Any process that a timer calls could then get the timer's owner throttled. |
| Hold only the process whose timer feeds a throttled owner | A bidder could then stop the timers of an auction that notifies it. |
| Do not hold a throttled slot while another user's message waits behind it | That spares the service's users, but any second key would then lift any throttle. A variant with a bounded rate was built later, and removed for that reason. |

**Tests.** `waiting_messages_do_not_lift_the_throttle_of_a_cascade_with_a_second_owner` and `timers_that_send_through_a_second_owner_in_another_lane_are_recorded`.
The expected failures are `loop_of_a_stranger_does_not_block_the_other_users_of_its_service`, `timers_of_a_stranger_do_not_block_the_other_users_of_a_service`,
`timers_that_send_through_a_second_owner_in_another_lane_are_held`, `loop_with_one_request_in_flight_is_recorded_for_its_caller` and `timers_that_reach_a_second_owner_through_a_further_process_are_held`.
