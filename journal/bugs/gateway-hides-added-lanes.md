# One gateway hid all added lanes from a TypeScript feed

Found by an independent model tester.

**Symptom.** A gateway without any key withheld the registry record of `add-lanes`, and the pages of those lanes. The backfill ended normally with 4 of 8 results.

**Cause.** The feed took its lanes from a registry that only that gateway had refreshed.

**Fix.** A feed confirms the registry with a storage majority when it starts, and every 2 s while it follows.

**Tests.** "a gateway cannot hide the added lane from a feed".
