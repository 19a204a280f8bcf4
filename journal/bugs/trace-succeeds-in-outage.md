# `trace` succeeded while no compute unit answered

**Found by** an independent model tester of the clients.

**How it showed.** The trace of a settled, failed message exited with 0, "not settled yet" and no failure.

**Cause.** At its timeout, the client returns the results that it has, as it does for a cascade whose other messages have no slot yet.

**Fix.** `trace` fails with a timeout in Rust, and so the HTTP route responds with 503 and the outage's cause, which TypeScript retries and then reports as unavailable. The command prints
the part that `trace_partially` returns, and exits with 3. A first fix changed only the command. The explorer already said "outcome unknown".

**Tests.** `trace_of_a_settled_message_fails_while_no_unit_answers`, "timeouts of the client and the gateway name the outage", and the trace in `follower_decodes_payloads_again_after_an_outage_of_the_units`.
`cascade_with_an_unavailable_branch_is_never_settled` expected the partial trace, and now reads it from `trace_partially`.

**Cost.** The trace of a cascade that keeps running for the whole timeout also fails. A caller that polls the route with a short `timeout_ms` gets 503 instead of a part.
