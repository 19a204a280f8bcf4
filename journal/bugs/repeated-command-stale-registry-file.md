# A repeated command left the registry file stale

**Found by** an independent model tester of the operator's tools. A membership command applied, but ended before it wrote `network.registry`. Its repetition succeeded, and did not write the file either.

**Cause.** `add-node` and `remove-node` wrote the file only as part of applying a command, and a repetition has none to apply.

**Fix.** Both write the current registry when they find their change already made.

**Test.** `repeated_command_writes_the_registry_file_that_the_first_attempt_did_not` in `operations/administration.rs`.

**Cost.** One more round to a storage majority for each write of the file.
