# An invented parent protected a false state answer

**Found by** the developer of [origins](../decisions/origins.md).

**How it showed.** `audit` and `dispute check` reported the answer, but had no proof, so its signer stayed in the committee.

**Cause.** An answer is replayed only from the parent that it names. Storage could deny the origin of a result, but not the parent of an answer. A recorded parent after the answer's slot could not be replayed from either.

**Fix.** The same denial now covers an answer, bound to its signature, in both verifiers. A later parent counts as none. Either only removes the parent's protection: the answer must still differ from a replay.
An honest unit names only certified checkpoints, from the same field as in its results, and the simulator now checks that for every answer.

**Tests.** `invented_or_later_parent_does_not_protect_a_false_answer`, `answer_that_follows_from_a_false_checkpoint_does_not_convict_its_signer`, and the vectors `proof-files-parents.json`.
