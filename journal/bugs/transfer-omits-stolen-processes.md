# A transfer did not list a stolen process whose controller was no key

**Symptom.** A thief with an owner's key upgrades a process, and then removes its controller or names a process of its own. `policy transfer-owner` printed `remaining: []`.

**Fix.** Every client lists each running process that was spawned with a controller and that the new key does not control. So a child that its parent controls is listed too.
Leaving out the owner's own controlling processes would not be safe: the thief can spawn one with the owner's key.

**Tests.** `transfer_lists_the_processes_that_a_process_or_nobody_controls`, also in Python and TypeScript.
