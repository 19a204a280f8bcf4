# A lost file of the archive could not be given up, and blocked restarts once it was

**Found by** two independent model testers, on real nodes.

**How it showed.** With lost packs and intact logs, `accept-data-loss` exited with 2, the holders stayed unready, and backups failed for ever. After an accepted loss, `network restart` waited for ever for the fragments of the lost files.

**Cause.** The consent existed only as an override of the restart gate. The inventory counted every absent fragment as missing.

**Fix.** A node that is past its gates and knows of a lost file takes the consent for its archive alone, for one read of each file. A file with an accepted loss counts as missing nowhere, though its repair is still tried.
The reports name the first lost block of each lane, so a node that has yet to give up still knows of the loss.

**Test.** `loss_of_fragments_beside_intact_logs_can_be_accepted`.
