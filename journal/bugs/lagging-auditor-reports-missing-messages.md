# A lagging auditor reported delivered messages as missing

The continuous auditor took a message's age from the clock, and its absence from the blocks that it had read. When it was minutes behind, every
message that had once been 2 s late counted as missing unless a lookup proved its slot, and lookups in deleted blocks timed out. The warning named an
honest committee and advised draining it. Nobody was convicted.

The history check on separate machines found it, with up to 1,553 such messages. Nothing now counts as missing in a lane in which the auditor lags
by more than 10 s. `follower_that_lags_reports_no_missing_message_and_repairs_only_old_ones` tests it.
