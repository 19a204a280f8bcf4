# The explorer's reports contradicted their pages

**Found by** an independent model tester.

**How it showed.** A report said "still leading" under the headline "Lost the lead", and counted a bid as a rival that the page called rejected. Offline, the title of a bundle that a restore had erased
was that of a kept one. A dead auditor got no remedy, a closing auction no reason, and a preview cut an emoji in half.

**Cause.** A report is a snapshot, but spoke in the present tense. Only the page read the cascades of undecided rivals. The other four were omissions in the text.

**Fix.** A report speaks of the time of its check, and reads its rivals' outcomes with the page's function. An offline title says that the file was not compared with the network.

**Tests.** `explorer/test/bid-reports.test.ts`, `untrusted-text.test.ts` and `audit.test.ts`. None covers the reason of a closing auction.
