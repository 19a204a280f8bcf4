# The encoding and the limits of an upgrade's state

## Problem

With the template's methods, `Some(None)` came back from an upgrade as `None`, with the status `success`. And a ledger of 1.5 million
accounts (121 MiB), or 300 MiB of byte vectors, ran out of fuel. Where the old code's export ran out, no new module could help.

## Values

| Option | Verdict |
| --- | --- |
| A new self-describing format, and `rmp-serde` for old exports | Two decoders in every module, and no way back to a module of the released SDK. |
| A wrapper around `rmp-serde` | A wrapper of Serde's traits is as long as a codec, and cannot change the memory that a migration needs. |
| **Our own codec for the same MessagePack, with three additions** | One decoder. A state without the additions has the released bytes, which a test compares. The released decoder fails on `Some(None)` instead of changing it. `ledger.wasm` fell from 205 to 157 kB. |

Other instances of the kind, all of which now keep the value or fail with the field's path:

- `Some(())`, `Some(Wrapper(None))`, and the same inside `flatten` and tagged enums.
- A field that the new type lacks. `deny_unknown_fields` covered only the struct that had it, and a misspelled `Option` became `None`.
- A variant that `#[serde(other)]` swallows.
- `f64` to `f32`, and an integer to a float that cannot hold it.
- A negative integer read as `u128`, and a `u128` from 2^127 read as `i128`.
- A list with repeated items that becomes a set.
- A `Serialize` that declares one length and writes another.

## What the codec cannot see

`#[serde(skip)]`, overlapping `untagged` variants, and unknown fields under `flatten` or `tag` are dropped by the type's own code.

| Option | Verdict |
| --- | --- |
| Decode the export again, and compare | Twice the memory, and a failing export can never be repaired. |
| Compare a struct's size with that of its serialized fields | A skipped `bool` beside a `u64` looks like padding. |
| Refuse every buffered value in the decoder | It refuses released states that migrate correctly, and misses `skip`. |
| Search the sources in a build script | It refuses message types too, and misses other crates. |
| **A marker trait whose derive admits only harmless attributes** | Complete, free at run time, and it fails before a process exists. Each nested type needs one more derive. |

The template, the tutorial and the ledger use `write_value` and `read_value`, which require `Lossless`. `serialize` and `deserialize` stay for
types that cannot have it. `scripts/test-interface.sh` compiles each case in a new project. The SDK now depends on its derive by path, so the
patch moved from `.cargo/config.toml` to the manifest: the tutorial's nested project got two copies of one package, and did not build.

A module without `export_state` was recognized by a missing import. But the SDK links that import in any case, so four of the examples got
no warning. The default method's error text is linked only if it is used, in debug and release builds alike, and now decides.

## Limits

Old logs must replay to their `out_of_fuel`, so the larger limits need a mark in the log.

| Mark | Verdict |
| --- | --- |
| A new action | Every client changes, and a controlling process needs a new host function. |
| An import of the new module | Does not help an upgrade between two modules of the released SDK. |
| **A flag of the entry, which the scheduler sets and the lane's leader requires** | Works for every sender and module. |

The fuel is 2 × 10^10 plus 1,024 per byte of the old memory, for each call. The cost: a guest with 1 GiB of memory can now keep a worker
for about 200 s in each call instead of 4 s, and make a unit hold 4 GiB of exported bytes instead of 1.

Three ways to shorten that were considered, and none was built.

| Bound | Why not |
| --- | --- |
| By the chunks that the state has written | A guest fills 1 GiB in one message, and an honest vector of zeros has no chunks. |
| By the bytes that the call has transferred | A guest writes bytes as cheaply, and an honest migration may convert after it has read them all. |
| A smaller factor | The accounts below need about 300 for both calls, named one-byte fields need more, and a module whose export fails can never be upgraded. |

## Memory

The first version passed the fuel limit and then needed more memory than the old state. That was not expected.

| State | Memory before | After a plain migration | Now | Change |
| --- | --- | --- | --- | --- |
| 3 million `u64` in a `Vec` | 23 MiB | 63 MiB | 23 MiB | Serde reserves at most 1 MiB and doubles. The decoder builds the vector itself. |
| 100,000 accounts by key in a `BTreeMap` | 8 MiB | 10 MiB | 6 MiB | Ascending insertion fills leaves to 6 of 11. A second pass inserts the 5 of each 12 that the first skipped. |

The second pass raised that upgrade from 1.7 to 2.6 × 10^9 fuel, mostly for skipping keys of 32 integers. With string keys the fuel fell, from 1.4 to 1.3 × 10^9.

## Figures

One run each, on a local cluster of the `dev` profile, from the start of `veract upgrade` to its verified result. The 32-core machine had a load average of 60 to 230.

| State | Export by | Fuel of both calls | Time |
| --- | --- | --- | --- |
| 1.5 million accounts, 121 MiB | The released SDK | 4.2 × 10^10 | 7.6 s |
| Byte vectors, 300 MiB | The released SDK | 5.8 × 10^10 | 7.7 s |
| Byte vectors, 976 MiB, exported as 1.9 GiB | The released SDK | 1.9 × 10^11 | 47 s |
| Byte vectors, 256 MiB | This SDK | 5.4 × 10^8 | 0.64 s |

## Limits of the chosen encoding

- **At compile time,** `Lossless` refuses the Serde attributes that can drop a value unnoticed, such as `skip`, `untagged`, `flatten`, `tag`
  and `with`. It also refuses `RangeInclusive`, whose Serde code omits that it is exhausted, and a [recursive type](../../docs/upgrades.md#large-states). Every nested type needs the derive too. `#[lossless(unchecked)]` exempts a field, such as a cache or another crate's type.
- **The migration** fails, and names the field, where the new type cannot hold a value: a field or variant that it lacks, a number
  that it would round, a shorter tuple, a set or map that would merge two keys, or a variant that shares its name with another.

To discard a field, give it the type `serde::de::IgnoredAny`. For other changes, read the old type and convert it.
`serialize` and `deserialize` use the same format and need `Lossless` too. Even in an unchecked field, `deserialize` fails on a `RangeInclusive` and on a value under `untagged`,
`tag` or `flatten`. `write_bytes` and `read_bytes` carry any other format.

| State of an earlier SDK | New module |
| --- | --- |
| The `None` of a type such as `Option<Option<T>>` or `Option<()>` | The migration fails, because the first SDK with upgrades exported `Some(None)` and `Some(())` as the same byte. Call `reader.accept_ambiguous_none()` first to read `None`. That is exact if the old SDK has `Lossless`. This SDK's export needs it only for a `None` before the first struct, tuple, or collection below 65,536 items. |
| A `RangeInclusive` | Read it as a struct with the fields `start` and `end`, and convert it. If both are equal, it may be exhausted. A `Range` would read the same numbers, and so exclude `end`. |
| A recursive type | Mark the recursive field of the old type `#[lossless(unchecked)]`, and convert it. |

Both steps stream, with buffers on the stack, and the migration builds each `Vec` and B-tree without spare capacity. `read_value` also allocates each hash table, `VecDeque` and `BinaryHeap` only once. So a process that
has reached its memory limit can be upgraded, also if its module was built with an earlier SDK. These cases remain:

| Fails | Remedy |
| --- | --- |
| An export above its size limit. It repeats field names, so it takes a large state of one-byte fields or variants with long names. | None once the state is that large: use `write_bytes` from the start. |
| An export by the SDK of release 0.1.0 when the memory has no 8 KiB left | Free some through the process's own messages. |
| A recursive value that is a few hundred levels deep, since Serde recurses once per level. Such a type compiles only with `#[lossless(unchecked)]` on the recursive field; the error is a cycle in `STATE_TYPE_MUST_NOT_BE_RECURSIVE`. | Keep the nodes in a `Vec`, and link them by index. |
| A migration whose new state is larger than the memory limit, which is fixed at spawn | Convert while reading, or discard fields. |
