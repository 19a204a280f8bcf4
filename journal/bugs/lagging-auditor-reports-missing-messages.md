# A lagging auditor reported delivered messages as missing

The continuous auditor took a message's age from the clock, and its absence from the blocks that it had read. When it was minutes behind, every
message that had once been 2 s late counted as missing unless a lookup proved its slot, and lookups in deleted blocks timed out. The warning named an
honest committee and advised draining it. Nobody was convicted.

The history check on separate machines found it, with up to 1,553 such messages. Nothing then counted as missing in a lane in which the auditor lagged
by more than 10 s. `follower_that_lags_reports_no_missing_message_and_repairs_only_old_ones` tests it.

**Later.** That hid truly missing messages for as long as the lag lasted. A message now counts if it had waited 30 s at the auditor's position, and storage states that it still has no slot. Only the first of each source is looked up.
The opposite error remained too: at the end of a lane's outage, every message that it had delayed was over 30 s old, and named an honest committee. The time in which the auditor cannot confirm a lane no longer counts, and compute units cannot cause that.
Both were found by reading. The tests are in `follower_lag.rs`.
