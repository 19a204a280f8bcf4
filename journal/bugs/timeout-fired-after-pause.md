# A timeout fired at once after a pause

**How it showed.** A paused process got a message whose handler set a timer at `timestamp_us` plus 3 s. After a pause of 4 s, the timer fired 16 ms after the handler had run.

**Cause.** A deferred handler sees its message's arrival time, so that a bid that arrived before a deadline still counts. The same number then means a deadline or a timeout, and only the author knows which.
`compute_wake_time` gave the right time, but the wrong expression was shorter. The project template and two examples used it.

| Option | Verdict |
| --- | --- |
| The host postpones every timer of a deferred handler | A deadline would move, and late bids would count. |
| The host postpones a timer that follows a send | It guesses. An auction that announces itself sets a real deadline there. |
| Make `timestamp_us` a type without `+` | Every guest that reads the time breaks, although only timers were wrong. |
| An enum of two `u64` variants | The compiler then suggests wrapping the old sum in either, and a sum as a timeout never fires. |
| **Timers take a `Duration` or a `Deadline`** | Only the ambiguous calls stop compiling, and the error names both replacements. `set_timer(compute_wake_time(...))` still compiles. |

`send_request` keeps its `timeout_us`, which was always a length. The ABI is unchanged, so modules that are already built keep their behaviour.

**Tests.** `timeouts_of_a_deferred_message_count_from_the_slot_that_runs_it`, and a `compile_fail` test on `WakeTime`.
