# Consent on a majority left a tier gated

**Found by** an independent model tester of the operator's tools.

**How it showed.** A node that had missed an addition kept refusing the added node, whose data directory was empty, so their consents never met.

**Cause.** A node offered only the registry in its data directory, which only a working network refills.

**Fix.** It offers the registry that it started with if that has more records.

**Tests.** `rollbacks::emptied_added_node_offers_the_registry_beside_its_key`.

**Cost.** None.
