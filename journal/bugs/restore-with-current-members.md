# A restore returned to keys and addresses that no longer existed

**Found by** independent model testers of the operator's tools and of recovery. The documented restore failed after a node's replacement or an
address change, and for good once the old keys were destroyed. Another report, whose script was lost, says that a restored node ignores its cached registry.

**Cause.** The steps deleted `network.registry`, and `restore` installed no registry beside the genesis file. The start of a restored node asked
the peers of the genesis file for their readiness.

**Fix.** The steps keep `network.registry`. `restore` takes the latest registry among the host's files, the backups' caches and their control lanes,
refuses two that contradict each other, and installs it. The restored tier [appends its further records](abandoned-history-takes-over.md). The restart
gate has replaced the question to the peers.

**Limits.** If every `network.registry` is lost as well, a backup knows only the keys of its own time, and needs them.

**Tests.** `backup_after_a_replacement_supplies_the_members`, `backup_before_address_changes_is_restored_at_the_new_addresses` and
`restored_node_finds_moved_peers_through_the_registry_in_its_backup`. The module `histories` covers replaced storage and administrator keys.

**Cost.** None.
