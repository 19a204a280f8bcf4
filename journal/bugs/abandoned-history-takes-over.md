# An abandoned history took over a restored network

**Found by** two independent model testers of the operator's tools.

**How it showed.** After a whole-network restore, one node came back with the abandoned log, from a later backup or because its host had
been off. It won the elections, and the status told the four good nodes to move their data aside; that lost 350 of 350 assignments. A host
that had been added after the backup offered its registry, and the restored nodes adopted it.

**Cause.** A restored network reused Raft terms and registry versions, so nothing ordered the two histories. The status assumed that the
leader is right.

**Fix.** A poll that needs consent moves the logs to the terms of a new epoch, which the control lane records in the registry
(docs/replication.md, Recoveries). Commands cover that record's hash, so an offer of the abandoned registry fails its first check. The status
names the node whose log is of an earlier epoch than the leader's, and says to keep its data. No remedy says to delete a registry file without a
copy, and `restore` no longer deletes the one beside the key. At first, epochs also let [a minority's consent](minority-consent-replaces-history.md) outrank an intact majority.

**Rejected.** A record of each lane's last kept height: statements name no height. A new network id: it changes every log hash. An
administrator's signature: storage hosts lack that key. Signing votes for a history: the term already names it, and a client with an old
registry can then tell that it must refresh.

**Tests.** `host_of_an_abandoned_history_neither_leads_nor_closes_a_gate`, `backup_of_an_abandoned_history_does_not_take_over`,
`added_host_of_an_abandoned_history_changes_no_registry`, `restore_keeps_the_changes_in_registry_files`.

**Limit.** A restored node's incarnation is its clock in seconds. The first test above restarted leaders faster than once a second between two
restores, and then counted one poll too many; it now waits a second after each restart.

**Cost.** Registry change 7, which earlier programs refuse. Every registry keeps its records in memory. Two recoveries from one backup are
ordered only by the storage nodes' clocks. Without a recovery, no signed or stored byte changes.
