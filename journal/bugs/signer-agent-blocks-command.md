# A signer that started an agent blocked the command

**Found by** an independent model tester of the clients.

**How it showed.** `send --timeout 5 --signer-command ...` printed nothing for 45 s, although the signer had written its answer and exited.

**Cause.** The command read to the end of the pipe, which the agent had inherited.

**Fix.** It reads without blocking, and stops with what the pipe holds once the signer has exited.

**Test.** `agent_that_inherits_the_output_of_a_signer_does_not_block_the_command`.

**Cost.** Up to 1 ms for each signature.
