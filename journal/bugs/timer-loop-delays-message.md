# A message waited 12 s behind a loop of timers

Found by an independent model tester of the VM, as a regression of [the fix for past wake times](past-wake-time-reordered.md). No release had it.

**Symptom.** A guest called `set_timer(timestamp_us)` and sent one message per call, under a limit of 100,000 bytes a second. The message that stopped it ran after 75 s instead of 0.3 s.

**Cause.** A loop was detected only after 16 slots, so 17,408 messages had to pass the limit first.

**Failed attempts.** Counting a slot's messages as further slots left 12 s, and [reordered a finite chain](late-message-overtakes-chain.md).
Counting the messages of all repeated timers within a slot gave 0.4 s, but would have reordered even shorter chains.

**Fix.** A polling loop asks for the slot's time, and the steps of a deadline ask for an earlier one. So only the former is detected within a slot, once 16 generations have sent 512 messages or 128 KiB.
A wake-up exactly at its wake time is exempt, since both look alike there.

**Still open.** A loop that asks for a fixed past time is the same as a deadline's chain for as long as the chain lasts. Order outranks delay, so it takes 16 slots, and a message waits for what they send.
The expected failure is `loop_that_sends_messages_is_detected_within_three_slots`.

**Tests.** `crates/vm/tests/vm/version_2/arrival_order/sending_timers.rs`, whose golden logs TypeScript replays. The tester's script measured 0.33 s in each of three runs.

**Cost.** A finite chain of that depth and volume that asks for `timestamp_us` continues 1 µs later, and so lets messages through.

**Its review.** A model tester showed two regressions against the first attempt. Both are open. They pull the 16 generations in opposite directions, since a chain and a loop make the same calls until the chain ends.

| Case | Expected failure |
| --- | --- |
| A message overtakes 19 steps for `timestamp_us` that each send 40 messages. | `chain_of_nineteen_steps_for_the_current_time_precedes_a_message` |
| Calls with 300 messages or 70 kB fill a slot before 16 generations, so their loop takes 16 slots. A message waited 179 and 154 s, instead of 19 and 28 s. On `86597d0`, which reordered every such chain, the first took 0.4 s. | `polling_loop_with_large_calls_is_detected_within_four_slots` |

**Why metering cannot fix the wait.** This is from reading the code; no change was tried. The VM's rules decide that 16 slots of the loop precede the message, and each slot's copy of the message is the last item of its outbox.
A byte limit holds a process before its next slot, so the wait is those slots' bytes divided by the limit.

| Change outside the VM | Why not |
| --- | --- |
| Release the slots of a waiting copy on credit | All 16 outboxes leave at once, which is 180 s of the limit in the measured case, against a burst of one second. An owner gets that credit by sending one message behind its own loop. Its other processes then wait for the debt, and a restart of the units forgets it. |
| Send only the copy, and hold the rest | The copy shares its channel with the loop's messages to the same shard, and a channel is delivered in sequence. |
| Run the message earlier | That is a rule of the VM. It needs a new entry flag, and lets messages overtake finite chains again. |
