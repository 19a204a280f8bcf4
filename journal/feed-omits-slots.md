# Feeds omitted slots, and a list had a process that does not run

**Found by** independent model testers of the interfaces and of plain use.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A gateway alone ended a TypeScript backfill with 0 of 6 results. | The end was the lowest height of all signers, and a unit that does not follow the lane signed 0. | Only the committee's members count, and a unit that has no height asks storage. |
| Owner and module feeds lacked every slot after a failed `init`. | The owner came from the state, which has none then. | Such a slot belongs to the earlier spawn in its log (`reads/feed/failed_spawns.rs`). |
| `processes --module` listed that process, and retired ones. | The module came from the spawn's entry. | The committee confirms each match. |

A list without a module still has every process whose log has a spawn, as the feeds do.

**Slots before the spawn** stay outside these feeds, which cover a process "from its spawn on". They run no code and have no events. A kept message runs
in a later slot, which the feeds have, and the process's own feed has all slots. They cannot be added at their positions: the id is a hash, so the owner is unknown
until the spawn, and by then a follower's cursor has passed them. Selecting by the later spawn would make a page depend on when it is built, so honest members
would sign different pages. Holding the feed until the spawn would let one wrong id stop it for good. Sending them with the spawn needs any number of rows at one position, and so another cursor
format, which was not tried. The expected failure is `owner_feed_has_the_slots_before_a_spawn`.

**Tests.** "a unit without a seat does not lower the end of a backfill", and `failed_spawn_has_all_its_slots_in_feeds_and_is_not_listed_under_its_module`.

**Cost.** A page with slots of processes that are not spawned needs one more request per 256 entries, and a read for each failed spawn that precedes the page. A list by module needs an attested read for each match.
