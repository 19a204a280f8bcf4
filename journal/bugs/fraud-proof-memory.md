# Anonymous fraud proofs took 6 GiB of a storage node

**Found by** an independent model tester of the clients and limits.

**How it showed.** Two invalid proofs of 11 MiB, whose segments expanded to 511 MiB of equal small entries, raised the peak by over 6 GiB.

**Cause.** The limit covered the expanded bytes. Decoded entries take several times that, both were in memory together, and two proofs ran
at once.

**Fix.** A segment is decoded while it is decompressed. Each entry of a valid log holds an incompressible hash, so more than one entry per
30 compressed bytes is refused before any is read. That also covers `verify --file`. A fraud proof's anchor and provenance are at most 16
MiB. Proofs have one worker of their own, so they no longer occupy those of uploads and membership changes.

**Tests.** `repeated_items_are_refused_before_they_are_decoded` and `fraud_proofs_run_one_at_a_time_beside_other_validations`.

**Cost.** A node verifies one fraud proof at a time instead of two.
