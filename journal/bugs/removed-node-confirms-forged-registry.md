# One removed storage node confirmed a forged registry

**Found by** an independent model tester of the clients, as a lead.

**How it showed.** A mock gateway forged a registry with a replaced administrator key. Its own storage nodes and one of the genesis certified it.
TypeScript accepted it beside an honest gateway. It did the same if the fork came after the honest gateway's first page of records.

**Cause.** Any known signer skipped [the comparison](replaced-administrator-forges-registry.md), and that read one page. `verify --file` and the explorer used
the same rule to omit that a verdict trusts past administrator keys.

**Fix.** All three need a majority of the reader's latest replica set. Ignoring removed signers would not do, because a reader with only the genesis
knows of no removal. The comparison reads up to the update's version.

The keys of a past storage majority still convince a reader that has only the genesis. They can certify any log, and `network.registry` is the remedy.

**Tests.** `registry-comparison.test.ts`, and `one_known_storage_node_does_not_confirm_a_forged_registry`.

**Cost.** More updates of a changed storage tier are compared, at up to 3 s each if a gateway is silent.
