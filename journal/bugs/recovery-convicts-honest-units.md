# A recovery let anyone convict honest units

**Found by** independent model testers of the evidence and of the operator's tools.

**How it showed.** A lost assignment, paired with current state answers, convicted four of five honest units. Old answers with a new
assignment did the same. After `accept-data-loss`, gateways built such proofs by themselves from ordinary queries.

**Cause.** Certificates and statements of both histories were valid under one registry.

**Fix.** In both verifiers, a certificate counts only in the epoch of its term, and a unit's signature only under its history id. Checkpoints
stay valid, because the log keeps them; one from before a recovery falls only to a replay that reaches its own log hash.

**Limit.** A false result or delivery from before a recovery no longer convicts on the network. It cannot be told from a true one about a
lost slot. A saved proof of it still verifies offline.

**Tests.** `recoveries.rs` in the verifier's tests, and `proof-files-recovery.json`, which both verifiers check.

**Cost.** In a recovered network, a lane's leader verifies the signatures of each checkpoint once more.
