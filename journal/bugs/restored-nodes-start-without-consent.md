# Restored nodes started without consent

**Found by** an independent model tester of the operator's tools.

**How it showed.** Of four storage nodes one lagged, and two were restored together while the fourth was unreachable. They elected
with the lagging node, and all 710 later assignments were lost. And a whole restored tier bound slot 2 again without
`accept-data-loss`, because plain HTTP servers at the peers' addresses repeated an earlier `/status`.

**Cause.** The command line decided once, before the start and over unauthenticated HTTP, whether a restored node might run. It
then removed the marker, so the restart gate took the disk for an intact one. Its threshold also differed from the gate's.

**Fix.** The HTTP check is gone. `backup.toml` stays in the data directory until every log has passed its gate, and each poll answer
carries the disk's origin. A poll that includes a restored disk also needs more than a minority of disks that are neither restored
nor empty, or the consent that `accept-data-loss` stores in `backup.accepted`.

**Tests.** `restores.rs` in the tests of `veract-replication`, and `restored_tier_binds_no_slot_without_consent`.

**Cost.** Messages between replicas have version 3. A restored node that cannot be refilled now runs and is not ready, where it used to exit.
