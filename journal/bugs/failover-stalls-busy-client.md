# One scheduler failover stalled a busy client until its messages timed out

Found by an independent model tester of the limits.

**Symptom.** After one kill of a scheduler, a client with a backlog got about 3,000 slots/s, and later none, on an idle network. Submitting 65,000 stored messages again returned 16,176 assignments in 30 s.

**Cause.** The successor answers `DuplicateMessage` for each stored message whose assignment was lost, and the client then asks storage. Only its periodic scan started such look-ups, 64 at a time,
and the scan's interval grows with the backlog. Unresolved messages also kept the send window full, and pulls of lost results waited for the same scan. Storage rebuilt a proposal's Merkle tree for each look-up.

**Fix.** See [client backlogs](../decisions/client-backlogs.md).

**Tests.** `crates/client/tests/mock_network/backlog.rs`, whose first two tests failed before the fix and whose third has a mutation, and `stored_messages_of_one_proposal_share_one_assignment`.
