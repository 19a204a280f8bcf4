# An honest bundle of an earlier release gets no verdict

**Found by** an independent model tester of the verifiers.

**How it showed.** On release 18840e1, substitutes served briefly for two members, which were later convicted with a revocation. A bundle from a
later, honest checkpoint verified there, and now exits with 3, in 3 of 3 runs.

**Cause.** Since [revocations depend on signed data](revocation-depends-on-unsigned-version.md), a bundle without a record needs a signer that first
joined the committee after the revocation. A former substitute does not count.

**Fix.** In part: the first rebuilt checkpoint now passes with any signers, because [its signed parent is unrevoked](replacement-undoes-earlier-revocation.md).
A new export has the record, and always passes.

**Why no offline fix exists for later checkpoints.** Take a checkpoint C, signed by A, who had a seat before the revocation, and by B.

- In one history both are honest, and sign C after the rebuild.
- In another, C descends from the false checkpoint. A is honest, restored that one, and signed C before the revocation. B is the committee's one dishonest member.

Both are within the trust model. The file holds the same kinds of data in both: a registry that names only the revoked slot, two signatures without a time,
a state, and the log after it. Only a replay of the log before C, or C's record, tells them apart, and the file has neither. A verifier that accepts the first
therefore accepts the second, so it gives no verdict on either.

**Test.** The expected failure `bundle_of_an_earlier_release_that_former_substitutes_signed_stays_valid`.
