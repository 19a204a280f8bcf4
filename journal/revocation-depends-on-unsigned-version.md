# Anyone could undo a revocation in a proof file

**Found by** an independent model tester of determinism and verification.

**Symptom.** A bundle from a revoked checkpoint verified once its `registry_version` was raised. `verify --file` also accepted
a bundle whose checkpoint the reader's own `network.registry` revoked.

**Cause.** A revocation spares checkpoints that were counted after it, and only the lane's certificate covers that version. Files held the
checkpoint without it. The reader's registry was only compared with the file's. Attested starts and the trusted checkpoints of fraud
proofs had the same gap.

**Fix.** After a revocation, a segment holds the certified record of each checkpoint that it trusts, directly or as the parent of an attested
start. Storage has a new request for it. The reader's later convictions and revocations apply, and a start whose signers are all convicted gets no verdict.
Online replays and exports skip such checkpoints.

Rejected designs:

- Signing the version would make members at different versions disagree, and leaves stored checkpoints unprotected.
- Refusing every checkpoint after a revocation would make that process's bundles and fraud proofs grow without a bound.

**Limit.** A file of an earlier release has no record. It stays valid if a signer joined the committee after the revocation, as the culprits'
replacements do. The verdict then rests on that signer alone, so a dishonest replacement can add its signature to that of a deceived unit.

**Tests.** `starts.rs` in `crates/verifier`, `forged-files.test.ts`, and `outsider_convicts_colluders_and_the_network_rebuilds_their_checkpoints`.
Seeded changes to every accepted vector file now compare both verifiers; one run of 5,400 changes showed no difference.

**Cost.** About 1 kB in a bundle after a revocation. An earlier file without such a signer, or whose signers are all convicted, gets no verdict and must be exported again.
