# A refill waits for the freed checkpoint of a retired process

**Found by** a model tester.

With one of five storage nodes down, an emptied one was not ready after 40 s: `copying checkpoints`. The network had twelve retired processes. With the same processes running, it was ready after 1 s.

A refill waits for every node that is down while it lacks one of a process's last two checkpoints. A retirement frees the second last on every holder, so that wait had no end.
It now waits only for the last one if that is retired. Test: `refilling_node_does_not_wait_for_the_freed_checkpoint_of_a_retired_process`.
