# Signing exactly what was typed

## Problem

`--data-json '[449.49106478873813]'` signed 449.4910647887382, and `{"Deposit":1,"Deposit":1000}` deposited 1000. The text was parsed
into a `serde_json::Value` before its type was known.

| Option | Verdict |
| --- | --- |
| `float_roundtrip` alone | Fixes one instance. It is on as well, for callers that pass a `Value`. |
| `arbitrary_precision` | Changes `flatten` and `untagged` in the whole workspace, and keeps the last of two keys. |
| **Encode from `RawValue`, guided by the type** | Every digit and key is still there. Each level is parsed again, at most 32 times. |

A float is accepted if its digits are the shortest form of the nearest value, or that value rounded to as many digits. Demanding exactness would refuse `0.1`.
JavaScript has only the `f64` of a number, so the rule for `f32` is stated on that: the error is below one unit of the last digit.

## Other instances

| Input | Did | Now |
| --- | --- | --- |
| A repeated field of a struct, also when spelled with an escape | The last one won | Refused |
| A repeated key of a map or item of a set, also as `1` and `"1"` | The guest kept one | Refused. Descriptions of version 2 have `map` and `set`; those of released modules call them lists, and stay unchecked. |
| `"ab"` for a `char` | Was sent as a string | Refused, with version 2 |
| `16777217`, `1234567.89` or `1e-50` as `f32`; `9007199254740993` or `1e-400` as `f64` | Rounded, in both languages for `f32` | Refused |
| A decimal between two `f32` | Rounded twice | Refused if that matters |
| 2^64 unquoted as `u128`; `1e3` and `-0` as integers | Refused in Rust, and the last two accepted in TypeScript | Exact |
| A lone surrogate in a TypeScript string or text payload | Signed as U+FFFD | Refused |
| A `Map`, `Promise` or `Date` for a struct of options | Signed as all absent | Refused |
| An array, `Uint16Array` or `ArrayBuffer` as a TypeScript payload | Signed modulo 256, or failed without a cause | Refused |
| `encodeBid` of the market with −200, or with the string `"10"` | Signed a bid of 56, or of 16 | Refused |
| A string of several lines in a scenario that was saved with CRLF | Had carriage returns | Has line feeds |
| `expect_output` of a scenario | Was rounded before the comparison | Is read by its type |

The gateway takes only signed bytes, so it converts nothing. TypeScript takes values and not text: a caller's own `JSON.parse` still drops a repeated key.
