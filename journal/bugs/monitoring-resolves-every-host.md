# A monitored node looked up every host's name every three seconds

**Found** in the CPU time of 1,000 nodes on 200 machines.

**How it showed.** For 75 s after one probe of `/ready`, each idle node used 55 ms of CPU time a second instead of 6, in threads that had already exited at the next sample.
That was about 40 of the network's 261 cores at 60,000 messages/s, in bursts of 200 threads on the machines of the active schedulers. With a Prometheus that scrapes `/metrics`, it never ends.

**Cause.** Before it asks the three status scanners, a node waits for the lookup of all names, so that a [slow name server](slow-name-server-prevents-connections.md) cannot make nodes seem down.
Each of those waits started new lookups, so their number grew with the square of the network.

**Fix.** The wait starts a lookup only for a host that has had none. A connection still starts a fresh one.

**Test.** `only_the_first_wait_starts_a_lookup`.
