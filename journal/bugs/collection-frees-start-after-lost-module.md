# Collection could free the only start after a lost module

**Found by** a model's reading of the collector.

**How it showed.** It was not seen on real nodes. A replay across an upgrade needs the previous module, so after its loss only a checkpoint after the upgrade can reach the later slots.

**Cause.** The collector knew only of lost blocks in the process's own lane. A refill also did not wait for an older checkpoint on a node that was down, even if no replay could recompute it.

**Fix.** A holder whose control lane lacks blocks looks up the previous module of each upgrade that a counted root lists. An upgrade from a lost one counts as a lost slot, in collections and copies.
A refill waits for the sources of every checkpoint up to the first after a lost slot. Any other older one is recomputed, so it still does not wait for those.

**Limits.** A root lists only its latest upgrades. `backup` fetches from other nodes without this rule.

**Tests.** `states_up_to_an_upgrade_from_a_lost_module_are_kept` covers the rule. No test loses a module on real nodes.
