# Feeds omitted slots, and a list had a process that does not run

**Found by** independent model testers of the interfaces and of plain use.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A gateway alone ended a TypeScript backfill with 0 of 6 results. | The end was the lowest height of all signers, and a unit that does not follow the lane signed 0. | Only the committee's members count, and a unit that has no height asks storage. |
| Owner and module feeds lacked every slot after a failed `init`. | The owner came from the state, which has none then. | Such a slot belongs to the earlier spawn in its log (`reads/feed/failed_spawns.rs`). |
| `processes --module` listed that process, and retired ones. | The module came from the spawn's entry. | The committee confirms each match. |

A list without a module still has every process whose log has a spawn, as the feeds do.

**Slots before the spawn** were still missing. The id is a hash, so the owner is unknown until the spawn, and by then a follower's cursor has passed them.
Units now insert them directly before the first spawn (`reads/feed/early_slots.rs`). Each has its own position, so a page can end and a reader can resume between any two.
The encoding of pages and cursors is the same, and no client changed.

| Option | Verdict |
| --- | --- |
| Select them at their own positions, by the later spawn | A page would depend on when it is built, so honest members would sign different pages. |
| Hold the feed until the spawn | One wrong id would stop it for good. |
| Give them the spawn's position | A cursor among them would lose or repeat rows, and a stranger would decide the size of a page. |
| Renumber the entries of the spawn's block | A stored cursor within that block would repeat rows. |
| **Renumber them from 2³¹ on** | The new positions follow all old ones of that block and shard, and the old ones keep their meaning. |

**Tests.** "a unit without a seat does not lower the end of a backfill", and `failed_spawn_has_all_its_slots_in_feeds_and_is_not_listed_under_its_module`.
For the slots before a spawn: `owner_feed_has_the_slots_before_a_spawn`, `slots_before_a_spawn_appear_once_from_any_position`, `many_slots_before_a_spawn_fill_several_equal_pages_on_every_unit`,
`slots_before_a_spawn_are_in_feeds_from_any_cursor`, and for TypeScript and HTTP "the slots before a spawn come with it, once from any cursor".

**Cost.** A page with slots of processes that are not spawned needs one more request per 256 entries, and a read for each failed spawn that precedes the page. A list by module needs an attested read for each match.
A selected spawn after slot 1 costs a search of its log for an earlier spawn, and a read of the slots before it. A stranger who predicts an id can so add rows to its owner's feed, as it can after the spawn.
Units of an earlier release sign other pages for the block of such a spawn, and skip the rest of that block in that shard after a new cursor within it. A cursor that has passed a spawn does not get its earlier slots.
