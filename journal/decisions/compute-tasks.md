# Multi-step work in a compute unit

## Problem

Restoring a state takes a checkpoint lookup, three rounds of objects from up to three holders, a
fallback, log pages, a module and several worker calls, each with a timeout. The unit is a state
machine without I/O, so that the simulator can repeat a run from its seed.

## Options

| Option | Result |
| --- | --- |
| An enum of states for each operation | Not built: recovery, restore, replay, publication and reads nest, and each would repeat the dispatch of responses and timeouts. |
| Tasks on the node's runtime | Not built: the simulator could not run them. |
| **`async` functions that the machine polls itself** | One file, `crates/compute/src/tasks.rs`. An awaited request, sleep or worker call becomes an effect, and tasks wake only inside the machine's calls. |

The path of a message (feed, execution, delivery) uses no task.

## Consequences

A task cannot borrow the machine, so it reports through events, and its subject may be gone by then.
Process records have generational keys, recoveries carry the registry version at which they started,
and reads carry a revocation count, so that each stale event is recognized.

Storage counts a checkpoint only after its parent. The first version skipped checkpoints when object
holders were slow, which would have kept every later one from counting. It now submits them without
objects, and the first replay that needs one stores it.
