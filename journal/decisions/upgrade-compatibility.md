# Refusing an incompatible upgrade

## Problem

A new version swapped two variants of its message type, and an old sender's `Deposit 50` withdrew 50. Both modules had descriptions.

## Where to compare

The VM cannot: old logs must replay, and descriptions have no effect on results. Admission would need both modules on every replica. So each
client compares before it signs, with shared vectors. A controlling process is not checked.

A rename is refused although its bytes may keep their meaning, because a description cannot tell it from a replacement. A wider integer is accepted
only where the process is the reader.

## Finding the current module

Clients replayed from the last checkpoint to learn it, which downloads the whole state before every upgrade. The committee now signs a
`ProcessCode`, which a replay can refute like any state answer. The same read lists processes by their current module, and checks that a new controller exists.

| Option | Verdict |
| --- | --- |
| Scan the log after the last checkpoint for upgrades | No new format, but up to 20,000 entries, and their results. |
| Serve the root object beside the signed root | No new format, but the unit hashes every changed chunk first. |
| **A third kind of state answer** | Constant time. One more arm in each verifier. |

## The derive

`postcard-schema` ignores `#[serde(skip)]` and `with`. Other instances: `skip_serializing`, `skip_deserializing`, `skip_serializing_if`, `serialize_with`,
`deserialize_with`, `flatten`, `tag`, `content`, `untagged`, `from`, `try_from`, `into` and `remote`. So the check lists the harmless attributes, and refuses all others.

| Option | Verdict |
| --- | --- |
| A derive and trait of the SDK | Every program that follows the released page stops compiling, or stays unchecked. |
| Probe `Deserialize` at run time | No compile error, and a type that validates its input fails the probe. |
| **Replace `postcard-derive` through `[patch]`** | The source stays the same, and types in other crates are covered. A project without the patch is unchecked, and the patch lacks postcard's experimental `MaxSize`. |
