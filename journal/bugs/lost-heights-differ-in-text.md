# Nodes printed the same lost heights as different ranges

**Found by** an independent model tester.

**How it showed.** One backup printed `[163,181]` and another `[163,167],[168,181]`, so the manual's wait for equal lost heights did not end.

**Cause.** `backup` printed one range per segment, and nodes seal at different heights.

**Fix.** It merges adjacent ranges.

**Test.** `adjacent_lost_ranges_are_merged`.
