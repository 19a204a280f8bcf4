# Values that JavaScript upgrades and awaits lost

A test ran 29 small processes with and without an upgrade to the same source. In 22 the upgrade succeeded and changed the answer.

| Cause | Example | Now |
| --- | --- | --- |
| A field's reference to a top-level object became a copy. | `this.totals.get(Side.BUY)` gave `undefined`. | It moves to the new code's equal object, or the upgrade fails. |
| Changes were detected by a digest of the export, which describes a function, symbol, `WeakMap`, generator or proxy only by its kind. | `nextId = createCounter()` started again at 1. | The upgrade fails. |
| Fields were matched by name. | Of a base's and a subclass's `#balance`, one became 0. | Both are numbered, and kept. |
| The instance's extensibility and prototype were not exported. | `Object.freeze(this)` | The first is kept, and a change of the second fails. |

The instance's fields still take the new class's order.

## Built-in objects

`Math.total = 5` was undone without an error. Built-in objects create their properties lazily, so a fingerprint has to create all of them in every module, and the first fix left them out for that cost.
Each is now a variable like any other. Freezing them was not built: it needs the same traversal, and makes an assignment such as `error.name = "X"` throw.

| Three builds of `evaluate.js`, on a loaded machine | Without | With |
| --- | --- | --- |
| Build, ms | 111, 109, 109 | 133, 141, 135 |
| Module, kB | 1,105 | 1,219 |
| Fuel of an upgrade: empty; 100,000 entries, in millions | 8; 2,436 | 24; 2,451 |

Treating them as constants that a field can refer to cost another 70 million for those entries, because each object is looked up among the constants. They are not.

## Detecting changes

- **A deep digest for each variable** was the smallest change. It visits shared objects once for each variable, which in a bundle of closures is quadratic, and it blames every function for the variables that it captures. Not built.
- **A partition** is what runs. The build gives each object that it leaves to one variable, and keeps those lists. No listed object is freed, so its address identifies it, and a fingerprint hashes each object's own slots without a traversal.
  A constant's identity across versions is its variable and its index in the list, if both lists have the same export.

The build of the example auction went from 173 to 201 ms (one run each, on a loaded machine).

## A lost refund

A handler started two requests, and awaited each in a `try`. If the second failed first, its promise had no handler yet, so the reply's slot was rolled back and that `await` stayed pending:
a balance of 10 ended at 9. A request's promise now never counts as an unhandled rejection. The failure remains visible in the target's slot.

That missed an `async` function around the request, whose own promise was the unhandled one. Exempting errors of the class `RequestError` would miss a function that throws another. 
The next fix let each request name the call of its handler, so that a slot's outcome would not depend on unrelated messages. An independent test lost a reply again: a handler that waits for a lock continues in another's slot,
and QuickJS has no hook that carries a context across an `await`. So a reply's slot now keeps its rejected promises while any handler is unfinished, unless a handler itself throws.
The cost is that such an error is not reported if nothing ever awaits its promise.

## Altered values

`decodeJson` rounded 9007199254740993, `schema.f32` turned 1e300 into infinity, an option of an option lost its inner `None`, a struct reordered numeric field names, and `isImmutable("zz")` was true. Each now throws.

## Builds that did not finish

A script of 1,000 small functions (90 KB) ran out of build fuel in 0.4 s, and an endless loop in about 10 ms. wasmi charges a loop's whole body at its head, so each bytecode instruction paid for every case of the dispatch loop.
Operators are now free, and only calls, iterations and branches cost. That script builds in 1.1 s, and an endless loop is refused after 19 s on a loaded machine.
