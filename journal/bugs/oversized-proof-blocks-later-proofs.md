# One oversized proof blocked all later proofs of its process

**Found by** an independent model tester.

**How it showed.** Two units forged a message after 26 MiB of input, and another after the next checkpoint. The second has a small proof, but nobody was convicted.

**Cause.** The auditor selected only the first suspect of a process and its signers, and delayed the whole group after a refusal.

**Fix.** Each suspect has its own backoff, and after a refusal the newest comes first, at most 8 s later. Of the refused proofs of one process and culprits only the first file stays,
so that forgeries cannot fill the disk. A proof's file and directory are now synced, which they were not; no test cuts the power there.

**Test.** `unpublished_proof_blocks_no_later_suspect_of_its_process`.
