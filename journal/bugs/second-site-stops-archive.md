# The first storage node in a second site stopped the archive

**Found by** an independent model tester, on real nodes.

**How it showed.** No version started, also after a removal, and the status stayed healthy. Five lost disks of ten then lost slots.

**Cause.** `k` was capped at the members outside the largest site, and no layout exists with `8k < n`.

**Fix.** The cap applies only if it leaves a layout. Applying it only to sites without a majority was rejected: it would then never bind, and a tier with a third of its nodes elsewhere would lose its history with its large site.

**Tests.** `one_node_in_a_second_site_does_not_stop_the_archive`.
