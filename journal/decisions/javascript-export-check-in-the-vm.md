# The migration compares an old module's heap

## Problem

The exporter of `e4fe83b4` omits the state of mixins, proxies and extended collections, and its export shows no trace of that. [Clients evaluated the old source](javascript-names-and-old-exports.md), and the migration checked the new program.
A controlling process uses no client, so an independent model tester reset a total of 10 to 0 by upgrading to a plain class. Only the VM sees both modules for every sender.

## First attempt: a scan of the source

The VM scanned the old source for constructs such as `extends Map`, in Rust and in TypeScript. A tester defeated it with a comment, and `eval`, a computed name or a constructor that returns `new Map()` passed any version of it.
It could not see [six unusual changes](../bugs/javascript-upgrade-undoes-unusual-changes.md) either, and refused harmless programs. Its way on, an upgrade to the old source, ran the old `migrate` a second time, which can throw or convert the state twice.
Commit `49894756` has it.

## Options

Only the scan and the chosen one were built.

| Option | Result |
| --- | --- |
| Refuse every old export | Sound, but every user would then declare `acceptsStateLoss`, which checks nothing. |
| Allow only the upgrade to the same source | Sound for the structure of a build, but blind to the six changes, and it repeats `migrate`. |
| Clients put a proof of their evaluation into the module | Equally blind, and neither TypeScript nor a controlling process has the engine. |
| The VM evaluates the old source | Every verifier would embed a frozen engine, and a build of up to 20 s has no fuel. |
| Run a better exporter in the old instance | The old engine has no entry point for that: a second build creates a new runtime. |
| The migration compares the old heap with its initial one | Chosen. |

## The comparison

The old engine is frozen, so its layout is known, and its collector has a list of every object that the build left. A younger object is reachable only through a top-level variable, a field, or an older object that has changed.
The old exporter handles the first two. So it is enough to compare each object of that list, except for those of variables that the export reports, and the fields' initial values. Nothing has to find an object through a path, which was the old exporter's mistake.
A class of object that the comparison does not know is refused. Only iterators and generators that the old exporter has a fingerprint of are left to it.

A copy is a loss too, if something compares it with `===`. Reference counts show that without a traversal of the state: an initial value with more references than the fields give it is shared, and an unchanged object with more than before is in a field.
Uncollected garbage can therefore cause a needless refusal.

The VM only gained `read_previous_memory`, and refuses fields for a module with the old engine, which cannot compare. The comparison is guest code, so it has fuel, exists once, and a later release can correct it without changing a stored result.
The scan, the clients' evaluation and the migration's guess from its own program are removed.

**Cost.** The engine grew by about 70 kB, from 790. The upgrade of an old program whose build leaves 10,000 objects took 190 million fuel instead of 109. An upgrade to a module that `e4fe83b4` built is refused unless it declares `acceptsStateLoss`, also where it would have lost nothing, so a controlling process with such a fixed hash cannot upgrade to it.
