# A survivor stayed behind after a recovery

**Found by** an independent model tester, who was checking the fix for [full disks](replaced-leader-kept-leading.md).

**How it showed.** A node lagged, and kept running while the others lost their disks and got `accept-data-loss`. It then stayed unready until the new history had passed the old one's height,
and the loss of one more node stopped the network. Since lag is measured against the announced height, it also refused reads.

**Cause.** The highest announced height never decreased, although it was that of the abandoned history. The replica signed no vote up to it, and could take uncertified blocks for committed.

**Fix.** A replica forgets that height, and the certificates that wait for blocks, when its term enters another epoch.

**Test.** `survivor_forgets_the_certified_height_of_the_abandoned_history`.
