# Clients hedged a request against its own upload

**Found by** a model tester of the clients, with an uplink of 1 Mbit/s.

**How it showed.** A module of 1.6 MB, and in TypeScript a message of 1 MiB, timed out in every try, although one copy needs about 13 s.

**Cause.** Only an arriving response deferred a hedge. Copies to further nodes divided the link with the first.

**Fix.** A hedge waits for the transmission time at 32 KiB/s, up to the last third of the timeout. That covers every request body in TypeScript, and modules and fraud proofs in Rust.

**Regression.** The first fix also waited for a paused node: a model reviewer measured 20 s instead of 2 s for 1 MiB, and a timeout with three paused gateways. Now only a node that answers a probe
gets the transmission time. TypeScript sends a `HEAD` request beside the body. Rust asks for the lane's status first, which also spares an upload to a follower.

A gateway that was cut off from the other nodes still answered that probe, with the same delays, so the probe now reads a process's head from storage. The tester's script then took 2.2 s again.

**Tests.** "a gateway that reaches no storage node does not get the transmission time", `module_is_sent_once_over_a_slow_uplink` and "a request is not hedged while its body may be in transmission". For the regression,
`large_module_passes_a_paused_leader_before_its_transmission_time` and "a silent gateway does not get the transmission time".

**Cost.** One small request for each large body, and in Rust its round trip. A node that goes silent after the probe delays the request by 1 s per 32 KiB, and by at most two thirds of the timeout (20 s).
So does a leader that has just been cut off, until it steps down: a tester measured 21 s instead of 1.1 s for a module of 1 MiB.
An upload that is still running then is hedged, and needs a higher timeout.
