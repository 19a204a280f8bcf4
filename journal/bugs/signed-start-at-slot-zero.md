# A forged start state verified at the level `full`

**Found by** an independent model tester of determinism and verification.

**Symptom.** Two units signed an invented state "at slot 0". `verify --file` accepted a bundle from it as `full`, "trusting no compute unit".

**Cause.** The level came from the start's slot, and not from its kind. TypeScript called the same file `segment`.

**Fix.** Both verifiers refuse a checkpoint or attested start at slot 0, which no honest unit signs. `verify PROCESS` and `verify --message`
also name the signers of each checkpoint that they trust, as `verify --file` did.

**Tests.** `signed_start_at_slot_zero_is_refused` and `replay_names_the_signers_of_its_start_and_skips_convicted_ones` in
`crates/verifier`; `proof-files-starts.json` in both verifiers.

**Cost.** None.
