# The example indexer stored wrong balances

**Found by** independent model testers of the interfaces and of the clients.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Another process's `credit` event became a balance, or failed every run. | Every process of the owner was taken for a ledger. | A ledger is a process that has run a ledger module. Feed lines name an example's builds in `module_name`. |
| With `--module`, an upgraded ledger had -30 or 100 instead of 70. | The feed had only one module's slots. | It reads the owner's feed, and the earlier slots of a process that is upgraded to the module. |
| A second feed in one database failed on every run. | Both stored the same movements. | A stored movement is skipped. |
| One owner's feed printed another's outdated balances. | It printed the whole table. | The table `ledgers` lists each feed's processes. |
| After a restore, one feed printed balances with a lost slot that another feed had stored. | It checked only its own cursor, and skipped any movement with a stored position. | A different stored movement fails the run. Before printing, it checks the cursors of the feeds that share a ledger. |
| An option before the process id stored rows under another name. | Only the first argument was examined. | The id may be anywhere. Options that omit slots are refused. |

The list of released builds also lacked the last release's, so reports would not have recognized its auctions. It later lacked two builds of `86597d0` too.

**Tests.** `crates/cli/tests/client_commands/indexer.rs`; `stored_proof_files_verify_offline` for that list.

**Cost.** The indexer of an owner downloads all of that owner's results. Its database has version 2, and an owner's feed in an older one is read again.
Checking the cursor of an owner's feed reads that feed to its end. `--module` needs `--owner`, as the usage has always said.
