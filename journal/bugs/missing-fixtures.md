# Two releases had no compatibility fixture

**Found by** a model that compared `docs/formats.md` with the fixtures.

**How it showed.** The newest fixture was written by `18840e1`. No test opened a file of `86597d0` or `dfb8b6c`, an admission snapshot after version 1, or a `sites.command` of a release.
No test failed without the hashes of the auction and the ledger of `86597d0`.

**Cause.** `scripts/create-fixture.sh` was not run before those formats changed, and its scenario wrote too little for a snapshot.

**Fix.** The scenario now has a restore, a snapshot, an upgrade by a process, and checkpoints with deferred and early messages. Builds of both commits ran it, and wrote `v4` and `v5`.
The build of `86597d0` differed only in the example `seal_store`, which now seals the blocks under a snapshot. `18840e1` wrote `v3-closed`. The current release read all of them correctly.

**Tests.** `crates/cli/tests/operations/compatibility.rs` and its module `stored_files`, `certificates_of_a_released_file_are_decoded`, and `compatibility.test.ts`.

**Cost.** 6 MB of files, much of it zeros or the same on three nodes.
