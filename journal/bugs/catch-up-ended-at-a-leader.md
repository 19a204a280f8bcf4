# A catch-up ended with a fetch from a lane leader

**Found by** a model developer, when unrelated changes of timing made `returning_nodes_fetch_from_no_leader_and_relay_nothing` fail. It failed with 2 of 6 seeds of the world.

**Cause.** When a returning node reached a cut that was not certified yet, it asked the lane's leader for the blocks, as a replica does whose vote is awaited.

**Fix.** A series of fetches stays with the follower that has served it, until that fails or pushes resume. The requests are urgent while a vote waits.

**Test.** That one. No fetch then went to a leader with 8 seeds, of which one failed the later assertion about relays. A new series that begins at an uncertified cut still asks the leader.
