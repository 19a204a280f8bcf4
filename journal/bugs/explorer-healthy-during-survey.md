# The explorer showed "healthy" for over 3 s into an outage

**Found by** an independent model tester of the explorer, after [the first fix](explorer-outdated-content.md).

**How it showed.** With all schedulers and one storage node stopped, the badge stayed for 3.1 to 3.7 s.

**Cause.** A survey waits 2 s for a silent node. Meanwhile every node serves the previous assessment, and three polls add their intervals.

**Fix.** An assessment expires four refresh intervals, normally 2 s, after its survey began. Each hop passes the rest on as `ttl_ms`, so no clocks are compared.
The page then shows "waiting for nodes", also if its own request hangs. A shorter survey timeout was rejected, because it would report distant nodes as down.
The tester's script then measured 1.6, 1.7 and 2.1 s, its own polling included.

**Test.** "a page is not healthy once its assessment has expired". The test of a frozen node now waits its 5 s for the notice and then checks the badge, which can go first.

**Cost.** The network page reloads twice a second. Where surveys are slow, it can show "waiting for nodes" without a fault.
