# A cut leader that reached too few validators stopped a lane

**Found by** an independent model tester.

**How it showed.** The cut leader lost its links to four of a lane's five validators. The lane had no leader until the links healed, although nine of ten nodes reached each other.

**Cause.** The cut leader kept its quorum, and left the lane vacant. The control lane's leader still heard the validators, and so named no substitutes.

**Fix.** A cut leader resigns once a vacant lane has had fewer than two validators that it hears for 6 s. Validators that are really down have substitutes long before that.

**Test.** `cut_leader_that_reaches_too_few_validators_of_a_lane_resigns`.
