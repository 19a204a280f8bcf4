# What a restore cannot keep

## Problem

A restore could undo changes of the registry, drop a module, and keep a delivery whose source slot was lost. Independent model testers reproduced [one case](../bugs/restore-undoes-owner-transfer.md), which is fixed.
This entry says why the others have no safe fix. The arguments are on paper.

## Registry records

| Case | Options | Result |
| --- | --- | --- |
| The storage hosts are lost, and other hosts have the record | Have the administrator's file follow owners' commands: it is only written when the administrator acts. Have every node save them. | The second is built. |
| No host has the record | The network then has the same bytes as one in which the command was never given, so any rule acts alike in both. Voiding all admissions, or refusing all keys, would punish every restore for it. | None. The signer's own `network.registry` makes its next command fail and name the loss. |
| A node with the record starts after the recovery | Waiting for all workers lets one dead host block the restore, and waiting for one deadlocks a network whose workers must first be added. Applying the record later would accept commands of an earlier history, and so any old command that a thief has saved. | The node keeps its file, and [its revocations apply](#a-late-node). The manual starts the workers first. |
| A file is of another history than the backups, and the operator renames it | Records form a hash chain, and commands sign their history, so they cannot follow other records. Only their signers can repeat them. | `restore` refuses until that rename, and says what it gives up. |

## A late node

The objection to old commands does not hold for records with a certificate: the network had applied those. But whoever sends them chooses where they end, and nobody knows the true end of an abandoned history.

| Effect of the lost records | If a later record is withheld | Result |
| --- | --- | --- |
| A replaced key is refused | No record undoes that. | Applied |
| A revoked key is refused | The administrator may have admitted it again. | Applied. [A longer part of the history](../bugs/lost-revocations-depend-on-order.md) wins, and so does an admission after the recovery. |
| The new key gets the rights | A thief sends its own transfer without the administrator's correction, at a time of its choice. | Not applied. The administrator repeats the transfer. |
| Pauses and limits | A service stops that was resumed long ago. | Not applied |

A replaced administrator key can forge a certified branch from any version at which it was valid. So the branch must start exactly at a recovery, and if the key has changed since, storage nodes that the network knows must have certified it.

The time between the recovery and the node's start has no fix. The running nodes then have the same bytes as those of a network without the transfer, so they must accept the key or wait for every worker in every restore.
A thief who acts in that time is stopped as any other, by the administrator's transfer. The test keeps that as an expected failure.

## Modules

A record holds only a module's hash. If no backup has its bytes, the upload is part of the loss that `accept-data-loss` confirms. The recovery declares it missing, so a spawn fails as `module_missing` until it is uploaded again.
No kept slot needs such a module, because a restore leaves out the blocks whose registry version no backup has.

## With a `replication_factor`

| Case | Why it stays |
| --- | --- |
| A slot is on a minority of the tier | That is what the setting buys: a lane's quorum is a majority of its replicas. The default, full replication, has no such slot. |
| `accept-data-loss` sees only running nodes | A stopped node cannot be asked, and the command exists for nodes that never return. So it is not the safeguard. A lane with too few intact running replicas is refused, which counts a stopped node as lost. The [gates](../bugs/partial-restore-gets-consent.md) and the [`Restore` record](../bugs/old-disks-after-restore.md) keep a node that returns with an old disk from leading. |
| A refusal while a stopped node may hold slots | Built where the command can know it. It names those nodes, and [the gate repeats the count](../bugs/override-outlasts-intact-replicas.md). A restore stops every node, so there it would refuse always; only the missing `--yes` does, and names them. |
| `--orphans keep` suppresses a later message | The orphan has used its channel's number in the target's certified log, and the restored source counts from before it. Lowering the target's number admits a second delivery under one number, which existing logs and verifiers treat as a duplicate. Raising the source's changes its state root without a slot. The option is for a network that has long run with that orphan; `--orphans exclude` has no such effect, and without either `restore` refuses. |
