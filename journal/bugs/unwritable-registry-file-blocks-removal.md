# An unwritable `network.registry` blocked the removal of a drained node

**Found by** a model tester of the operator's tools.

**How it showed.** With a read-only genesis directory, `drain-node` warned, and every `remove-node` of that node exited with 2. Its key stayed admitted.

**Cause.** A repeated command writes the file that its first attempt may have missed, and treated a failure as fatal. `add-node`, `set-address` and `rotate-administrator` did the same.

**Fix.** `Administrator::save_registry` warns and returns no error, so no caller can fail on it.

**Tests.** `unwritable_registry_file_fails_no_command_and_no_repetition`, for all of these commands.

**Cost.** A repetition that could not write the file now exits with 0, as the first attempt does.
