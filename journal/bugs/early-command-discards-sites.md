# An early command discarded the inventory's sites

**Found by** an independent model tester of the operator's tools. After an administrator's command just after the first start, no node had a site.

**Cause.** `network init` signs the sites as the administrator's first command, which the storage nodes submit. Any other command could take that sequence number first.

**Fix.** While the registry has no command, the command line submits the sites before its own. If a command from another directory still comes first, the storage nodes log it and name `network set-site`.

**Test.** `command_that_precedes_the_nodes_own_records_the_sites_of_the_inventory` in `operations/administration.rs`.

**Cost.** None after the first command.
