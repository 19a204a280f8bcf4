# Equal keys passed as different ones

**Found by** an independent model tester of the clients.

**How it showed.** A map with the set keys `[1,2]` and `[2,1]` was encoded by both languages, and a guest keeps only one of them.

**Cause.** Keys were compared by their bytes, which depend on the order of a nested set or map.

**Fix.** The comparison uses an encoding in which those are sorted. The payload keeps the given order.

**Tests.** Four cases in `docs/spec/vectors/interface.json`, which both languages run.

**Cost.** Each key is encoded once more for each level of keys above it.
