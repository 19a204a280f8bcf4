# Clients hedged a request against its own upload

**Found by** a model tester of the clients, with an uplink of 1 Mbit/s.

**How it showed.** A module of 1.6 MB, and in TypeScript a message of 1 MiB, timed out in every try, although one copy needs about 13 s.

**Cause.** Only an arriving response deferred a hedge. Copies to further nodes divided the link with the first.

**Fix.** A hedge waits for the transmission time at 32 KiB/s, up to the last third of the timeout. That covers every request body in TypeScript, and modules and fraud proofs in Rust.

**Tests.** `module_is_sent_once_over_a_slow_uplink`, and "a request is not hedged while its body may be in transmission".

**Cost.** A node that goes silent delays such a request by 1 s per 32 KiB, and by at most two thirds of the timeout (20 s). An upload that is still running then is hedged, and needs a higher timeout. That includes the second upload after a node has answered that it does not lead.
