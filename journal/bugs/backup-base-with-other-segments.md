# `backup --base` kept a segment with other blocks

**Found by** an independent model tester of the operator's tools, as "`backup --base` writes a corrupt backup". The tester's script was lost, so
this is the one cause that reading found and a test of the store reproduced. It was not run on real nodes.

**Cause.** A linked segment counted as intact if it ended at the manifest's root. Segments start at other heights on another node, or after a refill,
so one with the same number and last block can lack earlier blocks.

**Fix.** Opening a segment also checks its first height, so the copier replaces it.

**Tests.** Store `existing_segment_that_starts_at_another_block_is_replaced`.

**Cost.** None.
