# A message that was forged before a restore convicted nobody, and had no mark

Listed from the manual by a model.

**Cause.** Marks need a conviction, and a recovery voids all earlier attestations. An honest unit may have attested a message of a slot that the recovery has lost.

**Fix.** A proof can carry the certified proposal's whole evidence, and then convicts the signers in it. A recovery keeps a prefix of the cuts. So if it has kept a signature, it has kept
the slots about which an honest unit had signed it.

| Rejected | Reason |
| --- | --- |
| Dispute every message from before a recovery | Each `log` would replay all senders, or call true messages undecided. |
| Show the entry with its provenance | Only the scheduler signs that, so it could add an honest signature from the lost history. |
| Show that the source's slot precedes the recovery | It misses messages from slots that do not exist, and a recovery can keep a block that was never certified. |

**Not fixed.** With a `replication_factor` the lanes recover separately, so a true message can outlive its source's slot. `logged_attestation_convicts_nobody_with_a_replication_factor` asserts that refusal.

**Cost.** A new kind of statement, which earlier releases refuse. Such a proof is larger by one proposal's attestations.

**Tests.** `crates/verifier/tests/verification/recoveries/logged_evidence.rs`, whose vectors TypeScript verifies too.
