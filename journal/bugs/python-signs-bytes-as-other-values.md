# Python signed `b"125"` as the amount 313235

**Found by** two independent model testers of the clients.

**How it showed.** `json={"Quote": client.query(market).output}` reached the guest as 313235, and `b"alice"` in a string as `"616c696365"`.

**Cause.** The package wrote `bytes` as hexadecimal text before it knew the type. A string accepts any text, and an integer accepts decimal digits.

**Fix.** It passes them in a tagged object that only `bytes` and `fixed_bytes` accept. Any other type refuses it with the path. TypeScript already refused a `Uint8Array` there, and the command line has only text.

**Test.** `test_json_takes_bytes_only_for_a_type_of_bytes`.
