# Forked Python workers generated the same secret keys

**Found by** an independent model tester of the clients.

**How it showed.** A parent called `SecretKey.generate()`, and then forked a `multiprocessing` pool. Every worker got the same sequence of keys: 1,000 calls in four workers gave 315 distinct ones.

**Cause.** The seed came from the thread's generator of `rand`, which `fork` copies and nothing reseeds.

**Fix.** Keys, the TLS library's random values, the weights of batch verification, and the nonces of messages, reports, links and datagrams are each read from the operating system, in `protocol/src/random.rs`.
A generator in memory remains for jitter, load balancing, names of temporary files, and the seeds of a node's deterministic machines. TypeScript already used WebCrypto.

**Rejected.** Reseeding after a fork needs a handler in each embedding, and misses a cloned virtual machine.

**Test.** `test_forked_processes_generate_distinct_keys` in Python.

**Cost.** One `getrandom` call for each value, which took 0.3 µs from Python on a loaded machine.
