# The simulator's client missed a rebuild at a node's start

**Found by** `random_faults_lose_no_deleted_block` and seed 155 with deletion, after other changes had moved their schedules.

**How it showed.** `node 11 must validate lane 2, but reports no holders`.

**Cause.** The check allowed a status without holders only from a node that had counted a rebuild of its state. A start that finds no snapshot above the deleted blocks also loads the state from its peers, without that count.
The log of seed 44 (`--archive --archive-delay 1`) showed the status 0.2 s after such a start, with flipped bits on that disk. Real clients then ask the leader.

**Fix.** The check also allows it from a node whose disk was damaged and which has deleted blocks of that lane. That is weaker for those nodes. Every run still requires that all lanes settle after the faults.
