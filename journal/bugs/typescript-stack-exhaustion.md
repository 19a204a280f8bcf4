# TypeScript could not verify a module with deep operand stacks

**Found by** an independent model tester of determinism and verification.

**How it showed.** A module that recursed 450 times with 900 operands ran on the nodes. Node.js and Chromium exhausted their stacks, and gave no verdict.

**Cause.** One stack unit stands for up to 16 operands, so the VM's limit allows several MiB of stack. That rule cannot change for stored slots.

**Fix.** Such a transaction is rolled back and runs in an interpreter with its frames on the heap. The interpreter implements only control flow,
calls and variables. Each numeric or memory instruction runs as a one-instruction module on the engine, so no arithmetic is written twice.
A second tester found that a rollback could exhaust the stack where the first run had just fitted, so it has the same fallback.
A worker with a larger stack was rejected, since browsers have none. Spilling operands in the rewrite would change the specified bytes, and need a type analysis.

**Tests.** The profile case "recursion with a full operand stack", and "a module with deep operand stacks is verified". `interpreter.test.ts` repeats the
generated logs, golden logs and profile cases with every transaction interpreted.

**Cost.** About 500 lines. Other modules are not affected. One call may run 2^29 interpreted instructions; beyond that there is still no verdict.
