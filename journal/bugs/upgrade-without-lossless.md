# Upgrades that `Lossless` did not cover lost values

Suspected by a model that read [the state's encoding](../decisions/state-encoding.md), and reproduced on a cluster (the `untagged` enum and `Some(None)`) and in the SDK's tests.

## Symptom

1. With `serialize` and `deserialize`, `Dollars(5)` of an `untagged` enum came back as `Cents(5)`, an unknown field under `flatten` or `tag` vanished, and a skipped field was reset.
2. The first SDK with upgrades exported `Some(None)` and `Some(())` as `None`. The migration succeeded.

## Cause

1. Serde buffers such a value, and converts it without the decoder's checks. It never tells a codec of a skipped field.
2. Plain MessagePack has one nil, and an export did not say which SDK wrote it.

## Fix

1. `deserialize` fails on a buffered value and on a `RangeInclusive`. `read_value` still reads them in a field that is marked `#[lossless(unchecked)]`.
2. An export has a version mark. Without it, the decoder refuses a nil for an option whose `Some` can be nil too, until the module calls `accept_ambiguous_none`.
   A header byte would have ended every upgrade back to a module of an earlier SDK. So the mark is a 32-bit length of a short collection, which they read and the first never writes.

3. `serialize` and `deserialize` need `Lossless`. Serde's calls for a type with a skipped field are the same as for one without it, so no codec can see it.
   Comparing the sizes of a struct and its fields would miss a field that fits the padding.

## Tests

`type_that_is_not_lossless_cannot_read_a_value_that_serde_may_change` and `none_that_an_earlier_sdk_may_have_made_of_some_is_refused` in
`sdk/rust-guest/src/state/tests.rs`. Both methods have a `compile_fail` test with a skipped field.

## Cost

Both checks also refuse states that would have migrated correctly, and the new module then has to say so. An export has up to four more bytes per value.
A project that updates its copy of the SDK must derive `Lossless`.

## Modules that were already built

Such a module still reset a skipped field, and its migration turned the balances 100 and 7 of two merged keys into 7. The export is byte for byte that of a type without the field, so neither the host nor the new module can recover the value or
notice its absence. We first left that open, because refusing all such modules seemed to end every upgrade of their processes. It does not, if the new module can accept the export.

So from entry version 6 on, the VM refuses an upgrade to a module without the export `veract_lossless`, and one from such a module unless the migration calls `accept_unmarked_export`.

| Option | Verdict |
| --- | --- |
| Check in each client | Three copies, and none covers a controlling process or a message that is signed by hand. |
| An override flag on `upgrade` | A controlling process has none, and the author of `migrate` is the one who knows the old types. |
| A header in the exported bytes | It protects only the source's side, and changes the bytes that modules without the SDK read. |
| Recognize earlier SDKs by their error texts | It would spare hand-written modules, but make a guess about compiler output a rule of replay. |
| A custom section as the mark | Tools that strip a module remove it, and AssemblyScript needs a compiler plug-in to write one. |
| **An export as the mark, checked by the VM** | One line in any language, and one rule for every sender. |

It also refuses correct upgrades, such as those of the last SDK, which had `Lossless` but no mark. They cost a rebuild and one call.

The tests are `upgrade_to_a_module_of_an_earlier_sdk_fails_and_keeps_every_value`, with two modules that such an SDK built, and
`upgrade_needs_a_marked_module_and_the_acceptance_of_an_unmarked_export`, whose log TypeScript replays too.

The overrides remain silent by necessity: nothing in an unmarked export or an unchecked field shows what is missing, and without an override those processes could never be upgraded.
A message that is signed by hand skips only the clients' checks of the interface and of `export_state`. Every check of the state runs in the VM or in the migration.
