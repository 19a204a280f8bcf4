# The auditor and `audit` accepted a forged timer that a later one had replaced

**Found by** an independent model tester.

**How it showed.** Two units forged a timer, which took its slot after a message that set another. `verify --message` rejected it, but `audit` passed and nobody was convicted.

**Cause.** The replay kept only the last timer, and accepted any timer of an earlier slot.

**Fix.** It keeps up to 256 replaced timers since the last one that fired. For an older one, or after an eviction, the replay of its source slot decides, as in `verify`.
The auditor does that in an investigation, which now recognizes a true timer.

**Test.** `replaced_timer_is_a_violation_exactly_if_its_slot_has_not_set_it`.
