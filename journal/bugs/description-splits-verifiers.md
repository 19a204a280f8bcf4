# The two VMs disagreed on a stored description

**Found by** an independent model tester of the clients and the explorer.

**How it showed.** Release c9b2b94 stored a module whose description had `"events": null`. After a process upgraded it, TypeScript called the honest cascade invalid.

**Cause.** The [compatibility check](unchecked-upgrade-by-process.md) made the validity of a description a rule of the VM. `JSON.parse` also hides
repeated keys and numbers such as `1.0`, which the nodes refuse.

**Fix.** TypeScript checks the text as the nodes do. The nodes' rule stays, so no stored result changes.

**Tests.** `description_texts` in the interface vectors, in both languages.

**Cost.** TypeScript parses a description twice.
