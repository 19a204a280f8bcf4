# TypeScript and the explorer ignored convictions that they knew

**Found by** a model reviewer of the earlier fixes, from reading.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A bundle verified although the same tab listed the conviction of its signers. | `verifyProofFile` used only the file's registry. | `knownConvictions` apply as in `verify --file`. The explorer passes those of its tab, and verifies its files again after a new one. |
| An open page kept its state, query, results and verdict after their signers were convicted. | It cached them by slot. | A process or message page is rebuilt after any conviction that it had not seen when it loaded. |
| A model tester then saw a file from before a recovery verify without the warning of `verify --file`. | The tab passed on only its convictions. | The report warns. The test of a restore in `outages.test.ts` checks it. |

The file page makes no request, so a tab that has shown no other page knows no conviction. Its verdict said that it does not cover fraud proofs that were published after the file was written, and so did `verify --file`.
A model developer showed that this claimed too much: a file with an earlier registry version verifies although its checkpoint was revoked before it was written. No offline check can know that, so both now exclude every fraud proof that the file omits.

**Tests.** "later convictions that the reader knows apply to the start of a file", "an open page reads attested values again after a conviction", and "a file that omits a revocation fails once the tab has seen it".

**Cost.** Each conviction resets the query and the verdict of every open page.
