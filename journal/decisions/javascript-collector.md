# A collection's work follows the process's fuel limit

An independent model tester stopped an order book of 600,000 orders for good. The collector measured the young objects by the heap's net growth, so replaced objects were never promoted.
The first collection after that scanned the whole heap, ran out of fuel, was rolled back, and started again in each call. With a fuel limit of 10^7, 6,000 orders sufficed, without any replacement.

| Option | Why not |
| --- | --- |
| A small fixed window, affordable under any limit | It leaks every cycle that outlives some hundred objects, where the manual promised 4 MiB. |
| Sweep old objects in small steps | It finds only cycles that fit one step, and rewrites links all over the heap, which is process state. |
| Size the window by the largest call that has committed | A process with only small messages keeps the small window. |
| Shrink the window after a gap in the slot numbers | The first failure may already be a refund's. |

None of these was built. Each works around one lack: a guest could not read its limits. The host function `read_limits` is the fix, and costs one import in both VMs. The remaining fuel would be more exact, but a guest must not observe it.

## What runs

- The unit of work is a reference, and an object counts as 8 more. A collection may scan `fuel / 512` units, and free `fuel / 2,048` of old objects. It first weighs the young list from its newest end, and promotes the rest by one splice.
  Counting only objects would miss a young array of millions of numbers.
- A small cycle can hold the last reference to a large old structure. Those objects wait in a list for later collections. A large array or map is emptied in steps, and so is a rope.
- A collection is due after a number of allocations, as well as after growth. The threshold falls with the heap, and stays below half of the free memory.

A second tester broke the first version three ways. It left an array above the budget until an upgrade, so a local table beside a recursive function leaked in each message. It counted a rope as one unit. And with `fuel / 2,048` for scanning, a window of 1,000 cyclic orders leaked at a limit of 5 × 10^7.

## Exports of a full memory

The export's queue doubled by `realloc`, which failed above 75% of the limit. The queue now consists of the collector's own list links, and a shared string's index lies in an unused word of the string, so a traversal allocates nothing.
The runtime's own objects come from a reserve. One block for it failed at a limit of 2 MiB, because a migration's temporary objects leave gaps; a list of 8 KiB blocks fits.

The larger runtime first pushed an empty program's image from 1,024 to 1,088 KiB, above the least limit. Dropping the source text of the runtime's functions brought it back.
