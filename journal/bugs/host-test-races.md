# Two tests of the host depended on thread timing

**Found by** a model developer, when `short_packets_that_cost_much_time_do_not_share_a_round` failed in `cargo test --workspace` on a busy machine.
With 24 copies on two cores, 1 of 240 runs failed and 3 hung.

**Cause,** by reading. The set-up blocks a lane and then queues packets, but did not wait for the block. A slow packet could share the blocking round, and count as a third.
If the lane was already idle, that round ran on a connection's thread and stopped it. The test of a flooding client has the same set-up.

**Wrong guess.** A delay of 200 ms in the creation of the machine did not make either test fail.

**Fix.** A timer starts the blocking round, and the tests wait for it. No limit, workload or assertion changed, and no product code. All 240 runs then passed.
