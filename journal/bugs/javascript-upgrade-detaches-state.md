# After a refactoring, the new code did not reach the old state

An independent model tester upgraded programs to refactored source on real nodes. Each upgrade succeeded, and a balance of 100 then read 0 or 1, or every stored object threw.

| Change | Cause | Now |
| --- | --- | --- |
| `balances = new Map()` becomes `balances = balances`, a top-level constant | Only objects that the constructor created counted as shared. | The export lists the paths at which the initial fields share a variable's object. An old object at a new such path fails the upgrade. |
| A new field `Object.create(this.limits)` | The search for replaced objects skipped prototypes. | It follows them, and the upgrade fails. |
| A stored object's class gains or loses a built-in base | The object got the new prototype unchecked. | The upgrade fails, also from a module of `e4fe83b4`. |
| That class gains a private method or field | Only a constructor can add one. | The same. The engine finds a field in the class's bytecode, and a method by its prototype's brand. |
| A field that a handler created becomes `#private` | The names differ, so both existed. | The upgrade fails, unless `migrate` assigns the new field or deletes the old one. |

Copying a changed object's contents into the variable's object would keep the balance, and was rejected: if a handler had replaced `this.config`, it would overwrite the constant `DEFAULTS`.
Replacing only an equal object by the variable's was built, and removed: a second tester's stored `{ ...DEFAULTS }` became `DEFAULTS` itself, and an empty cart became the sentinel `NO_CART`.
So moving a field's initial value into a constant that is not frozen now needs a line in `migrate`, even if nothing else reads the constant. A minimal module grew by 20 kB.

Two cases stay open, each with an expected failure. Nothing was built for them:

- Version 1 of the export does not say what an initial value shared. Refusing there would also refuse an unchanged program that replaces `config = DEFAULTS` by a copy.
- A `#private` field of a replaced base class goes to the new base's field of that name. The same rule keeps the state when `LedgerV1` becomes `LedgerV2`, and nothing tells the two apart.

Tests: `refactorings` in `crates/javascript/tests`.
