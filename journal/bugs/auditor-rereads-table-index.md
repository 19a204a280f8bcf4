# Broadcasts made the auditor's store slow, and a restart then stopped it

**Found by** an independent model tester, on real nodes.

**How it showed.** After broadcasts of 2 million messages and a kill, with `--memory-budget 64`, the first poll did not return. Another owner's forgery had no conviction after 40 s.

**Cause.** The auditor looks up each delivery of a saved message. The index of a large ingested table was one block, which the engine neither pinned nor cached, so each lookup read and hashed all of it: 1.7 MB in the test, and now under 16 KiB.

**Fix.** Index and filter blocks are partitioned at every level. The engine saves these options with a new store, so an existing one keeps its layout until it is rebuilt.

**Test.** `lookup_in_a_large_table_reads_few_bytes`. On real nodes the conviction now took 0.4, 3.0 and 1.0 s, on a loaded machine.
