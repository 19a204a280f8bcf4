# The compatibility check accepted a list that became a map or set

Found by an independent model tester of plain use.

## Symptom

Version 2 of a payroll changed `Vec<(String, u64)>` to a `BTreeMap`. The upgrade proceeded, and an old sender's payments of 100 and 7 to one account counted
as 7, with the status `success`. A list that became a set dropped repeated amounts, and a string that became a `char` aborted.

## Cause

Both clients converted every type to version 1 of the description before they compared, where a map and a set are lists. That let a released module
be upgraded to the same types with a newer SDK. A test vector pinned the behaviour.

## Fix

The reader's type must not be more restricted than the writer's. The process reads `message` and `query`, and writes the other payloads, so a set that becomes
a list in an output is refused too, and so is a set of pairs that a reader takes for a map.

Exempting descriptions of version 1 would not work: the SDK still writes that version for a module that has only lists.

## Tests

Six cases under `upgrades` in `docs/spec/vectors/interface.json`, which Rust and TypeScript both check. The first replaces the case that pinned the bug.

## Cost

A module of release 0.1.0 with a map, set or `char` in its `message` or `query` needs `--allow-incompatible` for its first upgrade to a newer SDK.
