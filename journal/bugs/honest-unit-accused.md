# The status accused an honest compute unit under a backlog

**Found by** an independent model tester of the limits.

**How it showed.** With 1,000 messages that each sent 1,000, on four cores and without a fault, `network status` was `degraded`: a unit
"attests uncertified blocks without a premise", and "Remove it". That happened in 4 of 5 runs, for different units.

**Cause.** A scheduler counted an omission whenever an attestation without a premise preceded a peer's with one. A throttled unit executes
a block after its certificate, and rightly names no premise. A slower peer that had kept the tentative block names it much later.

**Fix.** The scheduler asks the leader of the premise's lane for its certified height, after both attestations have arrived, and at most once
per 50 ms. The omission counts only if the block is still uncertified then. That is an order of events, which no delay can produce.

The other accusation, `invalid_proposals`, also counted two refused grants in 20 s, and load can delay an honest proposal until it is
refused. Now only the proposals that no delay explains count. Both remedies are conditional.

**Rejected.** Comparing with the height in the scheduler's last status, as the finder proposed. That status is up to 50 ms old, and older
under a backlog, while a commit takes about 10 ms. It also covers only the scheduler's own lane.

**Tests.** `attestation_of_a_certified_block_omits_no_premise`, `refusals_of_late_proposals_accuse_nobody`; and for the guilty,
`attestation_of_a_block_that_is_still_uncertified_afterwards_omits_its_premise` and `scheduler_names_only_the_unit_that_omits_its_premises`.

**Cost.** Up to 20 status requests a second per scheduler while such pairs occur. An omitter is not named if the lane's leader is farther
from the scheduler than a commit takes. A scheduler that only sends stale proposals shows as `displaced`, and in `storage_refused_grants`.
