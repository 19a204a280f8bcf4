# Two lagging replicas kept a site's units suspended

**Found by** a model that read the code for false judgements of lag, because that wait has no timeout. It was reproduced in the simulator only.

**How it showed.** Two of a site's five storage nodes were cut off from the other storage nodes. The site's restarted units got no seat back, although three of its replicas were current.

**Cause.** A unit asks up to five replicas of its site, and took two refusals for the lag of the whole site. It ignored the other answers. Two nodes that cannot catch up,
or two added ones that refill for hours, refuse in the same way.

**Fix.** The site lags only if the lagging replicas are also at least as many as the current ones.

| Other suspect | Verdict, by reading |
| --- | --- |
| Silent replicas | They count for neither side. |
| A unit that cannot probe | It reports nothing, and gets its seats after 30 s. |
| A leader's height that is too high | It is a committed height. Only a recovery lowers that, and restarts the unit. |
| A passing refusal, or a lying unit | Each report expires after 2 s, and needs most of the site's returning units. |

A site that really lags still waits without a timeout. That stops no settlement, because a committee without a threshold gets those units at once.

**Tests.** `units_return_to_a_site_in_which_most_storage_nodes_are_current`. `units_of_a_lagging_site_return_when_committees_need_them` passed before the fix too.

**Cost.** A unit that returns beside two lagging replicas may read from other sites. No format changed.
