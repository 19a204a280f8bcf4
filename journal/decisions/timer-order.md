# One rule for the order of timers and messages

## Problem

A message overtook a chain of 40,000 timers after 17,410. Three heuristics told loops from chains, and [their reviews](../bugs/timer-loop-delays-message.md) pulled each threshold in both directions.
A controlling process's upgrade in a pause also waited behind its own deferred message, so that all others ran the old code.

## Decision

A timer is due once its wake time is **below** the slot's time. A timer for the current time thus yields by itself, and polling needs no detection. A timer entry at exactly the wake time fires nothing, so each renews the wake-up.
A loop for a past time makes the same calls as a chain until the chain ends, so one bound remains: 255 slots. A process's upgrade now waits like a key's.

| Option | Verdict |
| --- | --- |
| Keep "at most", and add 1 µs to a timer that a timer sets for the current time | A punctual wake-up splits a deadline's chain after one step, and a message with the same timestamp sees half of it. |
| Count every slot that leaves a timer due | 300 pending timers that each fill a slot would count as a loop. |
| Count only wake times that do not rise | A loop that adds 1 µs to time 1 would block messages for years. |
| Restart the count whenever no timer is due | A second message with the same timestamp fires nothing, so it would restart a running loop's 255 slots. |
| Count every slot in which a timer asks for a past time | A late timer with a fixed rate asks in each slot, and a polling loop beside it prevented the restart. On real nodes, with a period of 200 µs, a message then overtook 6,566 ticks and 77 of a chain's 100 steps, although no slot had left a timer due. |
| **Count those of them that leave a timer due** | It restarts when timers catch up without a moved wake time, or when none is left for the current time. Either case alone reorders a chain: beside a polling loop, or after a cancelled one. |

## Measurements

One run each, on a busy 32-core machine with three storage nodes: `aefc3b0d` as a release build, and this change in the `dev` profile.

| Case | Before | After |
| --- | --- | --- |
| A message behind a chain of 40,000 steps | Overtakes, 0.09 s | In order, 0.36 s |
| The same behind 250,000 | Overtakes, 0.10 s | In order, 2.75 s |
| 200 steps for the current time | 0.04 s | 0.70 s |
| Calls before a message behind a polling loop that sends 300 messages each (VM test) | 16 slots | 1 |
| The same behind a loop for a past time that sends 32 KiB each (VM test) | 546 | 8,161 |

## Cost

- The last row: under a byte limit, a message waits 15 times as long behind a new loop for a past time. Order outranks delay, and an upgrade in a pause fires no timer. The expected failure is
  `loop_that_sends_messages_for_a_past_time_lets_a_message_through_within_three_slots`.
  A lower bound only for limited owners, or one by bytes, would let a message overtake their finite chains, which changes results instead of times. [Metering cannot shorten the wait](../bugs/timer-loop-delays-message.md).
- A periodic timer that catches up from its last wake time also counts, so beyond 255 slots messages pass it. Version 5 counted that as progress.
- The harness's clock is exact, so four tests of the examples at first missed a timer at the end of their duration. It now adds the microsecond after a wake time to the duration, which also keeps a periodic timer at one call per period.
  Adding it for every timer made a step of 1 ms fire 501 timers that were 1 µs apart instead of one, and each later step 500 more. So only a timer that leads to a new one adds it.

## The resulting behaviour

Timers fire once, in order of wake time and then of their start. Each is its own transaction: one that fails is removed,
cancels no other, and is listed in the result's `timers`. Due timers run at the start of a slot, before its message. A slot fires up to 1,024, and stops
once it has done about one message's work; the message is then [deferred](../../docs/upgrades.md#fixing-a-live-process) until the rest have fired.
A timer is due once its wake time has passed, so a message runs after it exactly if it arrived later than that, also across a pause. That decides how work in several steps behaves:

| Each step sets the next for | Then |
| --- | --- |
| `timestamp_us`, or `Duration::ZERO` | It yields: each slot runs one step, and messages run between them. |
| A past time, such as the deadline that started the work | Later messages wait for all steps, up to 1,024 in a slot. After 255 such slots that each leave a timer due, a past time counts as `timestamp_us`, so that an endless loop cannot block them. The count restarts once the timers have caught up. At one step per slot, a period of a few milliseconds never does, so skip the periods that an outage has missed. |

A `migrate` can run within a pause, which holds its messages but not its timeouts. The ABI's `set_timer` and `start_timer` take a deadline. For a timeout, a module without the SDK adds the result of `read_delay` to the timestamp, as `Duration` does.
