# A large process's false checkpoint could not be revoked

**Found by** an independent model tester of the clients and verifiers.

**How it showed.** Two units signed a false checkpoint of a process with 30 MiB. Its fraud proof exceeded the 24 MiB that the network publishes. After the documented
removal of the liars, honest units built on that checkpoint, and attested 69 messages instead of 79.

**Cause.** Only a published proof revoked a checkpoint.

**Fix.** `dispute submit --as-administrator` verifies the file locally, and records its verdict as an administrator command. That key could already replace
every unit. A larger limit would only move the problem, and proofs with only the touched pages would need another VM interface in both languages.
The first version found repeats by the file's hash. A second tester submitted two files for one lie, which revoked the rebuilt checkpoints. It now uses the leader's rule.

**Test.** `administrator_revokes_checkpoints_with_a_proof_that_is_too_large_to_publish`.

**Cost.** A new command tag. Such a conviction needs the administrator, and others can check it only if they get the file.
