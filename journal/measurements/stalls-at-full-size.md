# Stalling machines at full size

## Questions that only separate machines answer

One machine can stop a process, but it has no host that withholds a core from the kernel and the tunnel too, and no 20 lanes with 100 replicas.

1. How long does a thread wait for a core on real hosts, how much do machines differ, and how fast does that change? The margins of a move depend on it. A quarter of the size suffices.
2. What breaks when a tenth of the machines fail under load, and at 300,000 messages/s with a hot process? A quarter first, so that there is time for fixes.
3. Do the moves cut the p99 of 1,000 nodes at 60,000 messages/s to a third of that of `e4fe83b4`, on the same machines? Only the full size has enough slow machines.
4. What do 300,000 and 600,000 messages/s, and the loss of a tenth of the machines, cost at full size?

The scripts are rehearsed on 16 machines of 2 cores.
