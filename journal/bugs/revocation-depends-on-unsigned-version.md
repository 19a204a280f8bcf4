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

Files of earlier releases have no record and must stay valid. So the first fix also accepted a start with a signer that joined the committee after
the revocation. That let one dishonest replacement add its signature to that of a deceived unit. New revocations are therefore of version 2, which requires the record.

That attack remained after a revocation that an earlier release published, until [a second fix](replacement-undoes-earlier-revocation.md).

**Tests.** `starts.rs` in `crates/verifier`, `forged-files.test.ts`, and `outsider_convicts_colluders_and_the_network_rebuilds_their_checkpoints`.
`mutated_files.rs` makes 16 seeded changes to each accepted vector file, and both verifiers reach the same outcomes.

**Cost.** A bundle after a revocation holds one more certified record. An earlier file without a later signer, or whose signers are all convicted, gets no verdict
and must be exported again. Clients of earlier releases cannot read a registry with a new revocation.
