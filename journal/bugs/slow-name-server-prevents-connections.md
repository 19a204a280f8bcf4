# One silent name server, or one unreachable address, prevented every connection

**Found by** an independent model tester of host faults.

**How it showed.** With the first of two name servers silent, or with IPv6 packets dropped, `send` called all storage nodes down, and a restarted scheduler
never became ready.

**Cause.** One timeout of 1.5 s covered the lookup and all of a host's addresses. The resolver asks the second server after 5 s, and each retry started over.
Health surveys and HTTP probes had the same mistake, with 2 s.

**Fix.** A lookup runs on a thread of its own, is shared, and outlives its callers. Its result serves later connections while a newer lookup is slow.
Each address has its own timeout, and the next starts after 250 ms. A survey resolves all names before its timeout starts, and a probe's timeouts omit the lookup.
A second tester put another server at the first address, so an address now goes last after a failed handshake.
A resolver library was rejected, because it would ignore the host's name service configuration.

**Tests.** `client_connects_while_the_first_name_server_is_silent`, `client_connects_while_another_server_accepts_at_the_first_address`
and `later_address_is_tried_while_the_first_drops_packets`.

**Cost.** None for addresses without a name. `network status` waits for the resolver before it calls a node down.
