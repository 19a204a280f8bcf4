# Cursors at and beyond the end were misjudged

**Found by** independent model testers of the clients and of the core.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A cursor beyond the head, with the head's log hash, got 200 instead of 409. | Only the hashes were compared. | A head below the cursor always prompts the check. |
| A pager with `to` got 400 for its own last cursor, and TypeScript threw. | The rest of its range is empty, which was refused as descending. | The cursor is checked, and the page is empty. |

**Tests.** `gateway_checks_a_cursor_at_or_beyond_the_end_of_its_range`; "the page after the last cursor of a range is empty" in `reads.test.ts`.

**Cost.** None.
