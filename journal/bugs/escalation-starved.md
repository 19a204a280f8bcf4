# Expired messages kept a valid one from being escalated

An independent model tester of the core sent eight expired messages and a valid one to a scheduler that ignores clients. After 40 s none had a slot or a verdict.

**Cause.** The leader kept the first four messages of an escalation before it checked any, and the client always sent them in the same order. The client asked storage
for a verdict only after a scheduler's refusal.

**Fix.** The leader takes the first four admissible ones of up to 1,024. The client doubles its batch until an escalated message is assigned, and asks for the verdict on an
expired message by itself. The gateway uses this client, and the TypeScript client escalates through gateways.

**Cost.** While no escalation succeeds, a leader verifies the signature of each waiting message once more.

**Tests.** The simulator's `valid_message_is_escalated_behind_expired_ones`, and the client's `expired_message_is_rejected_although_its_scheduler_is_silent` and
`last_message_of_a_batch_is_in_one_of_the_first_escalations`.

## Compute units

A unit always escalated the ignored channels and the timer with the lowest ids, so a scheduler could keep its accomplices' ahead of a censored one. It now takes the channels
that have waited longest. Members must agree on a timer, so the lowest alternates with the oldest every 4 s. The tests are `channel_that_has_waited_longest_is_escalated` and
`timer_that_has_waited_longest_is_escalated`.
