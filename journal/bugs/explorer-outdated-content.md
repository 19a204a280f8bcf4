# The explorer kept showing what was no longer true

**Found by** an independent model tester of the explorer.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A copy that the browser had saved kept an old green verdict. | The saved elements followed the script, which ran before they were parsed. | They precede it. |
| A file dropped on the id field or the genesis button left the old verdict. | Those drops were left to inputs that ignore them. | The page takes every drop that the input does not. |
| A tab that had been hidden showed an old "healthy". | Nothing expired it. | A change of visibility, or 5 s without a probe, removes volatile content. |
| "Healthy" lasted over 6 s into an outage. | A node waited 2.5 s for a silent surveyor, and then served the others' old answers. | It waits 250 ms once a majority has answered. The survey's own 2 s remain. |
| Later rivals were missing, and those in flight stayed undecided. | The list stopped reloading when the message settled. | It reloads when the log grows, and reads the cascades of undecided bids. |
| The pause badge lagged by up to 10 s. | It used the client's cached registry. | Each reload refreshes that. |

**Tests.** `explorer/test/freshness.test.ts`; `silent_surveyor_is_awaited_only_without_a_majority`.

**Cost.** One more request a second for an open process or message page, and one for each undecided rival.
