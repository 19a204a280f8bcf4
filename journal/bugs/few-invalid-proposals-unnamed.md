# Health missed a scheduler with few invalid proposals

A model's [alert run](../decisions/health.md) at 300 messages/s named such a scheduler after 22.5 s, and no alert fired within 30 s.

**Cause.** An honest proposal is refused if it is late, so the rule needed two refusals in one lane within 20 s. A proposal with a forged message was dropped before any count.

**Fix.** The leader tells a false proposal from a late one: it has an invalid signature, or is refused although its grant, registry version and timestamps are current. The first such proposal accuses for 20 s.

**Cost.** Two new gauges and a counter. No format changed.

**Tests.** `proposal_that_skips_a_slot_is_false_and_a_late_one_is_not` in the storage crate, and `first_false_proposal_accuses` in the node crate.

With `veract-blackbox alerts --fault 'Dishonest(InvalidP' --rate 300 --hot-rate 50 --processes 1000`, seeds 1 to 8 all passed on a development build. The scheduler was named after 4.1 to 7.9 s, and
the alert fired after 16.5 to 20.7 s. That time includes the wait for its first invalid proposal, which is random.
