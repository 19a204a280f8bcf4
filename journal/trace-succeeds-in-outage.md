# `trace` succeeded while no compute unit answered

**Found by** an independent model tester of the clients.

**How it showed.** The trace of a settled, failed message exited with 0, "not settled yet" and no failure.

**Cause.** At its timeout, the client returns the results that it has, as it does for a cascade whose other messages have no slot yet.

**Fix.** The command prints that part, and then exits with 3 and the outage's cause. The Rust client and the HTTP API still return the part, with a null
result for each unknown one, because callers poll them with short timeouts. The expected failure is `trace_of_a_settled_message_fails_while_no_unit_answers`.

**Test.** The trace in `follower_decodes_payloads_again_after_an_outage_of_the_units`.

**Cost.** The trace of a cascade that keeps running for the whole timeout also exits with 3.
