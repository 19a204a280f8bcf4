# An upgrade undid six changes outside the fields

An independent model tester upgraded 70 programs to their own source. Six lost a change without an error.

| Change | Cause | Now |
| --- | --- | --- |
| Deleting a static field or global whose value is `undefined`; making one read-only; `preventExtensions(globalThis)` | These were compared only by value, and the global object had no fingerprint. | Their attributes are compared too, and the upgrade fails. |
| Assigning an item of `arguments` | The search used the collector's visitor, which skips primitives. | It fails, also for a mapped object. |
| Detaching an empty buffer | Only the bytes counted. | It fails. |
| Storing a tagged template's strings | No variable leads to them, so they were copied. | They are constants, and keep their identity while the program's templates of that text are equal. |

Tests: `change_of_an_attribute_or_a_hidden_item_fails_the_upgrade_until_it_is_taken` and `field_still_refers_to_the_strings_of_a_tagged_template_or_the_upgrade_fails`.
The exporter of `e4fe83b4` cannot be changed, so [the migration finds them in its heap](../decisions/javascript-export-check-in-the-vm.md), and fails.
At first all templates were one constant, so a change of any failed the upgrade. Each text now has its own.
