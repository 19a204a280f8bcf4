# The auditor reported blocks as audited that it had never read

Found by an independent model tester.

**Symptom.** The auditor and one of three storage nodes were cut off. Its `audited_time` passed a forged slot by a minute, and no alert fired.

**Cause.** It took one replica's height as the end of the lane, and then set `audited_time` to the present.

**Fix.** The verifier's data source has no plain height any more. Each poll takes a [confirmed height](../decisions/confirmed-heights.md), and fails without a majority. It also loads the lanes that this confirmation names.

**Tests.** `audited_time_stops_without_a_majority` and `height_for_a_verifier_needs_a_majority`.
