# `usage --until` gave different figures for one time

**Symptom.** With a time an hour ahead, two runs printed 4 and 5 slots, although the option exists so that everyone gets the same figures.

**Fix.** The client refuses a time more than 2 s ahead of the network's. A block may hold entries that are 2 s older than itself, so it also waits until the time is 3 s old.
It trusts each lane's leader for its height, like an audit.

**Tests.** `usage_until_a_time_does_not_change_afterwards`.
