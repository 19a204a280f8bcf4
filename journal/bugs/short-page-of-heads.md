# Uncertified spawns shortened a page of heads

After an accepted loss, a compute unit lists every head of its shards, and takes a page of fewer than 1,024 for the last.
If a certificate is 500 ms late, storage answers from the committed state. It chose the 1,024 lowest ids first, and then dropped those with only uncommitted entries.

With 1,101 processes and 20 uncertified spawns, the page had 1,005 heads. The unit would have skipped the other processes, and so their undelivered messages.
A page that [stored rows](../decisions/admission-on-disk.md) filled up could instead skip resident heads. The scan now drops such ids before it counts them.
Searches by owner were not affected, because they match only committed spawns.
