# `audit` and the auditor stopped at an accepted loss

**Found by** the developer of the units' start after such a loss.

**How it showed.** Both retried the first lost block for ever, so the rest of its lane went unaudited. A lost module stopped the auditor in all lanes.

**Cause.** Storage answered as in an outage, and both read a lane only from its start.

**Fix.** Storage answers `NotFound`, which a client believes from three replicas or a majority. The reader halves its page to get the blocks before the loss, and finds its end with a doubling step and a bisection.
That needs no new request, and also covers intact blocks whose proofs are lost. A process continues from its first checkpoint behind the loss. A message gets no verdict if its other side may be in the loss, since that would accuse honest units.

`audit` exits with 0 and names what it has not checked. A failure would be for ever, and hide each later violation behind the same exit code. `usage` still fails, because its totals would be wrong.
The admission rules are not checked behind a loss: their state would have to come from an unproven snapshot.

**Tests.** `lost_blocks.rs`, and the audits in `accepted_losses.rs`. On real nodes, a new auditor convicted forgers within 0.5 s behind the loss of a first segment, and of a second one.
