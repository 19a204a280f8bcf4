# A tier that had grown did not start again

**Found by** an independent model tester of recovery. Two nodes were added to a tier of three, as documented. After a plain restart with every
disk intact, the last added node waited for the registry, the other four waited for it, and status advised `accept-data-loss`. After all
original nodes had been replaced, deleting every `network.registry` left no storage node able to start.

**Cause.** A node saved the registry only after a change since its start, so the registry that it had fetched to find its own key was never saved. At the
next start it asked the other nodes again, which answer clients only once they are past their gates. Its own control lane held every record.

**Fix.**

- A node compares the registry with the file on disk, and not with the one that it started with.
- A node whose key no registry file lists reads the registry from its own control lane.
- `add-node` writes the registry into the new storage node's directory, also when it is repeated. That node can then start for the first time while the tier is down.

**Rejected.** Gated nodes could serve the registry to clients, since an update proves itself. A node with an abandoned history would then hand that
history's records to every client that asks.

**Tests.** In `grown_tiers`: `added_node_saves_the_registry_that_it_started_with`,
`storage_nodes_start_from_their_own_logs_without_any_registry_file` and `added_node_starts_for_the_first_time_while_the_tier_is_down`.

**Cost.** A node without any registry file opens its store twice at that one start. A node whose cache is behind fetches the registry's history once.
