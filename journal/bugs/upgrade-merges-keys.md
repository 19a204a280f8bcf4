# An upgrade merged map keys, and refilled a range

Found by an independent model tester of execution.

## Symptom

Version 2 of a guest read two variants of a key type as one, through `#[serde(alias)]`. The upgrade succeeded, and balances of 1,007 became 7.
Another guest had sold the tickets `1..=3`. After an upgrade to the same module, it sold ticket 3 again.

## Cause

Serde's visitors insert without looking for an equal key, and the decoder compared lengths only for two set types. `RangeInclusive` was declared
`Lossless`, but Serde omits its `exhausted` flag.

## Fix

The decoder compares the length of every map and set. It cannot name a hash table with a custom hasher, so `Lossless` supplies a builder for each
one that a type contains. Two variants with one serialized name, which had the same effect, are refused too.

At first `deserialize` got no builders, so an independent model tester of the clients still lost keys there. Its generic types may be recursive, so the
search for a builder now skips a type that it is already inside.

`RangeInclusive` no longer has `Lossless`. Exporting the flag would not help: Serde's visitor has no way to set it.

## Tests

`keys_that_become_equal_are_refused_in_every_map_and_set`, `equal_keys_are_refused_in_a_recursive_type` and `variants_with_one_name_are_refused` in `sdk/rust-guest/src/state/tests.rs`, and a compile error
in `scripts/test-interface.sh`.

## Cost

A state with a `RangeInclusive` no longer compiles. The fix is in the new module, so an upgrade to a module of an earlier SDK still has both faults.
`upgrade_to_a_module_of_an_earlier_sdk_keeps_every_map_entry_or_fails` in `crates/harness/tests/known_issues.rs` is the expected failure for the keys.
