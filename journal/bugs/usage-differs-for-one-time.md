# `usage --until` gave different figures for one time

Found by an independent model tester.

**Symptom.** It counted 1 slot, and later 21, while fsync stalled or beside a lagging replica. `audit` called such a prefix complete.

**Cause.** It only slept for 3 s, and then took each lane's height from one replica's status.

**Fix.** `usage` and `audit` read up to a [confirmed height](../decisions/confirmed-heights.md). With `--until`, the reports of each lane must first prove that no block up to that time can still be certified, by the rule that proves an expiry.

**Tests.** The rows of `usage` and `audit` in `stale_replicas`.

**Cost.** An idle lane appends one empty block for that proof. A client that cannot reach the leader of an idle lane gets no figures for `--until`.
