# A bid was reported as won, and later as lost

**Found by** an independent model tester of the clients.

**How it showed.** The seller's escrow agent refused the credit, and a pause held its reply. `verify --message` and the explorer said "won" until the resume.

**Cause.** Both took the phase `Closed` for final, but the auction removes and refunds its leader when the `Credit` fails.

**Fix.** Both find the closing slot by bisection, and say "won" only if the `Credit` that it sent has succeeded. The auction is unchanged, so this
also holds for running ones.

**Tests.** "a closed auction's leader has won (lost) only once the seller's credit has run" in `explorer/test/accuracy.test.ts`, for both programs.

**Cost.** For a closed auction, a number of replays or queries that is logarithmic in the slots since the leading bid, and one cascade.
