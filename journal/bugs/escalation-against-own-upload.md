# The Rust client escalates a message that it is still sending

**Found by** a model tester of the clients, with an uplink of 450 kbit/s.

**How it showed.** `veract send` with 1 MiB exited with 3 after 30 s, although one copy needs about 20 s. At 1 Mbit/s it passes.

**Cause.** The dispatcher escalates an unassigned message after 1 s, whatever its size. The further copies divide the link with the first.

**Not fixed.** No fix was tried. A delay that grows with the payload would also postpone, by up to 20 s, the escalation that gets a large message past a
scheduler that ignores it. The transport reports no progress of a send, which would tell the two cases apart. No message is lost or repeated.

**Test.** `message_is_sent_once_over_a_slow_uplink` is expected to fail.
