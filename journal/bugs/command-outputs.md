# Commands lost or destroyed their output

**Found by** independent model testers of the reports and of the interfaces.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `log` ended after 9 of 61 entries when its reader paused for 30 s. | The blocked write stopped the runtime while the timeouts of prefetched pages ran. | A failed prefetch is requested again. |
| An export onto a full disk destroyed the earlier bundle, and exited with 2. | The file was truncated in place. | An existing file is replaced by a rename. A failure of the disk gives exit code 3, in every command. |
| `--out` replaced an inventory with 70 admitted keys. | Only 4,096 bytes were inspected. | The text is inspected up to the largest size of a configuration file. |
| `cluster up --json` and `new --json` aborted in a directory whose name is not UTF-8. | A path was serialized as it is. | Such bytes become replacement characters. |

**Tests.** `client_commands/outputs.rs`, and `json_results_name_a_directory_that_is_not_utf8`.

An independent model tester of the fix found that a rename fails for a mount point. Such a file, and one in a directory that is not writable, is still written in place (`export_writes_a_file_that_is_a_mount_point`).

**Cost.** To replace an output file, its disk needs room for both versions.
