# A false premise on an unreadable block passed

Found by reading.

**Symptom.** A delivery whose premise named a wrong hash was certified, if the cut leader could not read the hash at that height.

**Cause.** A node takes a damaged or deleted block's hash as equal, so that it can follow the cuts, whose later roots cover that block. No root covers a premise, and the leader used the same rule.

**Fix.** The cut leader treats such a premise as expired: a rollback voids its block, and blames nobody. Followers keep the rule, since an honest leader has then compared the hash.

**Tests.** `false_premise_on_an_unreadable_block_is_voided_and_blames_nobody`.
