# Two writers share a temporary file

An empty node logged `archive/refill.tmp is on no volume`. The installation of a base and the task that discards segments both write the refill marker, on different threads.
Each replaced and renamed the same temporary file. So one failed, or renamed the other's empty file, which a restart would take for no marker.

`write_value` now takes a lock per name, for every caller. Test: `concurrent_writers_of_one_name_each_leave_a_whole_file`.
