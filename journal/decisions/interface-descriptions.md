# Interface descriptions

## Problem

The market's payloads are binary, so a bid could be sent only by a program with its own encoder, and logs showed hexadecimal.

## Choices

These were argued, not timed against their alternatives.

| Question | Choice | Instead of |
| --- | --- | --- |
| Where | A custom section. It is covered by the module's hash, costs no fuel or memory, and storage can check it at upload. | A query that returns the schema: it needs a running process, so it cannot describe `init`. |
| Encoding | Postcard, which the market already uses, so its payloads keep their bytes. | Borsh, whose schema is built at run time and cannot fill a section. |
| Derivation | `postcard-schema`'s derive, whose constants a `const fn` writes as JSON. | Our own procedural macro, a second crate for `veract new` to vendor. |
| Conversion | Our own, about 250 lines in each language, with shared vectors. | `postcard-dyn`: Rust only, and our schemas are untrusted input that needs limits. |
| 64-bit integers | Always strings. | Numbers when they are small: `a + b` would concatenate only for large balances. |

A list of units takes no bytes per item, so five bytes could decode to four billion values. The decoders count values.
A test feeds 200,000 random payloads to the converter and to postcard, and they accept the same ones.

## Known cost

This is [since removed](upgrade-compatibility.md#finding-the-current-module).

No signed answer names a process's module. For a process that can be upgraded, a client therefore replays from the last
checkpoint to find it. Adding the module to the state answer would remove that.

`veract send` took 34 ms with `--data-hex`, 39 ms with `--data-json`, and 138 ms with `--data-json` to a small process with
a controller (means of five runs on a busy machine, seven local nodes).
