# `dispute check` succeeded although it had compared nothing

**Found by** a model tester of the clients.

**How it showed.** With every compute unit down and no checkpoint, the command exited with 0.

**Cause.** Only a divergence decided the exit code.

**Fix.** If no unit gives a valid answer and no checkpoint is false, it prints its result and exits with 3. A first attempt printed only the error, which broke the test of `unchecked_units` in the JSON.

**Tests.** `dispute_check_without_any_answer_gives_no_verdict`.

**Cost.** It also exits with 3 if checkpoints agree and no unit answers.
