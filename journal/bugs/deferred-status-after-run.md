# Clients reported `deferred` for a message that had run

An independent model tester of the clients reported this; only the title survived.

**Cause.** The command line and both clients took the outcome from the message's first slot.

**Fix.** They follow the copies to the slot that ran the message. An operation that still waits in a pause exits with 3, and is not called failed.

**Tests.** `deferred_message_is_reported_with_the_outcome_of_its_copy`, and in TypeScript "the outcome of a deferred message is that of its copy".

**Cost.** The outcome of a deferred message takes further reads. Not timed.
