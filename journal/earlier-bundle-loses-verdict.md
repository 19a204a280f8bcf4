# An honest bundle of an earlier release gets no verdict

**Found by** an independent model tester of the verifiers.

**How it showed.** On release 18840e1, substitutes served briefly for two members, which were later convicted with a revocation. A bundle from a
later, honest checkpoint verified there, and now exits with 3, in 3 of 3 runs.

**Cause.** Since [revocations depend on signed data](revocation-depends-on-unsigned-version.md), a bundle without a record needs a signer that first
joined the committee after the revocation. A former substitute does not count.

**Fix.** None. Counting a signer's last join would let more forged bundles pass. A new export has the record.

**Test.** The expected failure `bundle_of_an_earlier_release_that_former_substitutes_signed_stays_valid`.
