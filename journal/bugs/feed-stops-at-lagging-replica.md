# One lagging storage node stopped every feed

**Found by** an independent model tester of the clients. With one of three storage nodes cut off or full, `results --owner` timed out with "block 7 of lane 0 is not certified".

**Cause.** A unit asked its preferred replica five times, and left it only when it was 64 blocks behind, which a quiet lane never reaches.

**Fix.** The last two attempts go to the leader.

**Test.** `page_is_built_while_the_followers_lack_a_few_blocks`.

**Cost.** Such a page waits 14 ms. A request for a block that does not exist costs the leader two empty reads.
