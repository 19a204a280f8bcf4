# Imitated records with equal checksums were replayed at the upgrade

**Found by** an independent model tester of recovery. Under release 0.1.0, a client stored pairs of [imitated records](log-imitation.md) with equal
length and CRC. A node that stopped just before such a pair exited after the upgrade with "malformed input".

**Cause.** The search for imitations kept the candidates in a map by their 8-byte header, so of two with one header only the last could be matched. The
first then counted as a true record.

**Fix.** The header only filters. Candidates are compared whole, in a sorted set, so many records with one header cost no more than a logarithm.

**Tests.** `imitations_with_equal_checksums_are_all_ignored`.

**Cost.** None.
