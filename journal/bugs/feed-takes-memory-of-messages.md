# A feed's page could hold the memory of messages

**Found by** an independent model tester of the clients, by reading.

**How it showed.** In a unit test, a permit that began as a cheap read and continued as an expensive one held 2,176 MiB of the pool for messages and loads. A large message then waited for it.
A feed's page uses its permit that way. It was not shown on a cluster.

**Cause.** A reservation moved to the pool of reads only at a cheap read's second step.

**Fix.** It moves whenever the next step belongs to another pool.

**Test.** `read_that_becomes_expensive_leaves_the_pool_of_messages`.

**Cost.** Such a page waits for other large reads instead.
