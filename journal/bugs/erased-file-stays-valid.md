# The file of an erased bid stayed valid

**Found by** an independent model tester: back up, bid, export, restore, verify.

**Cause.** A file verifies under its own registry. `verify --file` noticed a recovery only through `network.registry`, and the explorer only if the tab had first shown another page. Even then the verdict was
"valid" with a footnote. Later revocations were missed in the same way.

**Fix.** Each verdict has a `history`. The command line, the Rust client, TypeScript and the served explorer ask a storage majority for the current registry. If it has a later recovery epoch, they look up
the file's last log hashes, which gives `kept` or `lost`. The file page repeats its request each second, and verifies again after a recovery or conviction. Without a majority, the verdict says that later restores are not covered.

| Rejected | Reason |
| --- | --- |
| Fail every file of an ended history | Most slots survive a restore, and their files would all become useless. |
| Give no verdict without a network | Offline verification is what the files are for. |
| Keep exit code 0 for a lost slot, with a warning | Scripts read `valid`, and the slot may hold another bid now. |
| Let a saved explorer contact the nodes | Its content security policy allows no other origin, which is why it can be trusted with a file. |

**Tests.** `file_whose_slot_a_restore_has_erased_is_not_valid`, and "no file that a restore has erased is valid, however its page was opened".

**Cost.** In a dev build on a loaded machine, three runs each on an assignment: 0.05 to 0.10 s with `--offline`, 0.13 to 0.15 s beside the network, 0.08 to 0.12 s when all connections
are refused, and 5.1 s when all nodes are frozen.

**A second instance,** found by an independent model tester: return every host to a file system snapshot. No node notices, so the epoch stays, and the command line, the Rust client and the explorer
called an erased bid's file "current". Only TypeScript looked up its slots. Now all do, whatever the epoch. That reveals the file's processes and slots to the nodes, which `--offline` avoids.
Tests: `file_whose_slot_an_undetected_rollback_has_erased_is_not_valid`, and its counterpart in the explorer.
