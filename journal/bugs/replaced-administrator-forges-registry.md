# A replaced administrator key forged answers for TypeScript

**Found by** an independent model tester of the clients and the explorer.

**How it showed.** A gateway with the old key served a registry of its own nodes. A query returned its false answer, although the client's second gateway was honest.

**Cause.** An update is checked under the replica sets that it produces; see [rotation](../decisions/administrator-rotation.md). TypeScript could not load `network.registry`, the documented remedy.

**Fix.** An update that no [known storage majority](removed-node-confirms-forged-registry.md) has certified must not contradict those of the other gateways. `registryFile` loads the file.
Refusing all such updates would strand the clients of a network that has replaced its storage nodes. For the same reason, a client with only
the genesis and only the forger's gateway cannot tell: both histories are valid successors of the genesis.

**Tests.** `forged-registry.test.ts`.

**Cost.** Up to eight requests and 3 s for such an update.
