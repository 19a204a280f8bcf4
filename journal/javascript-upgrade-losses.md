# Values that JavaScript upgrades and awaits lost

A test ran 29 small processes with and without an upgrade to the same source. In 22 the upgrade succeeded and changed the answer.

| Cause | Example | Now |
| --- | --- | --- |
| A field's reference to a top-level object became a copy. | `this.totals.get(Side.BUY)` gave `undefined`. | It moves to the new code's equal object, or the upgrade fails. |
| Changes were detected by a digest of the export, which describes a function, symbol, `WeakMap`, generator or proxy only by its kind. | `nextId = createCounter()` started again at 1. | The upgrade fails. |
| Fields were matched by name. | Of a base's and a subclass's `#balance`, one became 0. | Both are numbered, and kept. |
| The instance's extensibility and prototype were not exported. | `Object.freeze(this)` | The first is kept, and a change of the second fails. |

Two remain: the instance's fields take the new class's order, and changes to built-in objects are not detected. Those create their properties lazily, so a fingerprint would have to create all of them in every module.

## Detecting changes

- **A deep digest for each variable** was the smallest change. It visits shared objects once for each variable, which in a bundle of closures is quadratic, and it blames every function for the variables that it captures. Not built.
- **A partition** is what runs. The build gives each object that it leaves to one variable, and keeps those lists. No listed object is freed, so its address identifies it, and a fingerprint hashes each object's own slots without a traversal.
  A constant's identity across versions is its variable and its index in the list, if both lists have the same export.

The build of the example auction went from 173 to 201 ms (one run each, on a loaded machine).

## A lost refund

A handler started two requests, and awaited each in a `try`. If the second failed first, its promise had no handler yet, so the reply's slot was rolled back and that `await` stayed pending:
a balance of 10 ended at 9. A request's promise now never counts as an unhandled rejection. The failure remains visible in the target's slot.

## Altered values

`decodeJson` rounded 9007199254740993, `schema.f32` turned 1e300 into infinity, an option of an option lost its inner `None`, a struct reordered numeric field names, and `isImmutable("zz")` was true. Each now throws.

## Builds that did not finish

A script of 1,000 small functions (90 KB) ran out of build fuel in 0.4 s, and an endless loop in about 10 ms. wasmi charges a loop's whole body at its head, so each bytecode instruction paid for every case of the dispatch loop.
Operators are now free, and only calls, iterations and branches cost. That script builds in 1.1 s, and an endless loop is refused after 19 s on a loaded machine.
