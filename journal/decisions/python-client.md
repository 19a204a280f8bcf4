# The Python client

## Problem

A price bot in Python needed hand-written encoding, and verified nothing. The targets: verify what the Rust client verifies, write no logic twice,
a bot in 20 lines, half of the Rust client's stream rate, and at most a minute more of CI.

## Decisions

None of the rejected options was built; the reasons are from reading.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Implementation | A PyO3 binding of the Rust client | A third implementation over HTTP: the TypeScript one has thousands of lines of checks, and reaches 11,000 messages/s. |
| Entering the interpreter | Tasks never do. They put plain values into a channel, and wake an event loop through a socket. | A callback from Tokio's threads needs the interpreter lock, also while the interpreter shuts down. |
| Blocking and asyncio | One coroutine for each operation. With a blocking wait it never suspends, so `send(None)` runs it. `ParamSpec` keeps the types. | Two sets of methods; an event loop in a thread, which costs a hand-over and hides Ctrl-C. |
| Signers | A call yields a request for a signature, and its caller signs. So a signer may be a coroutine, and its exception arrives unchanged. | Calling Python from a task |
| Feeds | A class that keeps its call, so a cancelled wait loses no page | An asynchronous generator ends at its first cancellation, and `wait_for(anext(feed))` is the usual way to poll. |
| 64-bit integers | `int`, by walking the type with the value | The JSON's decimal strings, on which `price + 1` fails |
| Build | A workspace member that is empty without a feature. CI builds it together with an example, which selects the features of the tests, so only PyO3 and the crate compile. | `maturin` in CI resolves other features, and recompiles Wasmtime and the workspace. |

The search for each slot's interface, the start checks of a feed and the classification of a verifier's errors were in the command line. They moved into the client.

## Mistakes

The packaging check looked like a manual script, so the wheel was first added to it. CI runs it, and a release build takes minutes. The wheel has its own script.

That script then found that the package imported `typing_extensions`, which a linter's fix had added and the test host happened to have. The tests now run without site-packages.

Ctrl-C during the conversion of a page lost that page, so a caller that caught it and read on would have skipped results. An interrupted iterator now stays failed.

## Measurements

`measure_stream` in both languages: 16 counters, 4,096 messages in flight, signing included, to settlement. The runs alternate on one default local cluster.

Dev profile, on a 32-core host at a load average of 60 to 70, in messages per second:

| Payload | Rust | Python |
| --- | --- | --- |
| 32 B | 31,503; 42,986; 44,934 | 21,254; 39,058; 11,565 |
| 16 KiB | 3,806; 1,401; 4,377 | 3,030; 5,495; 6,159 |
| 1 MB | 39; 50; 60 | 54; 56; 43 |
| 32 B, at a load average of 120 | 20,620; 16,745; 18,190; 15,358; 10,584 | 11,427; 10,995; 12,225; 11,381; 11,440 |
| 32 B, at 90 to 160 | 12,107; 14,355; 13,212; 11,376; 14,156 | 8,241; 8,930; 11,584; 8,777; 9,707 |

For 32 B, the medians' ratios are 0.49, 0.68 and 0.68, and 12 of the 13 pairs are above a half. The host limited both clients, and no idle one was measured.
The Python thread used 14 to 17 µs per settled message there, and 8 µs per assigned one, which bounds one interpreter at about 60,000 and 120,000 a second. Signing runs on another thread.

Other operations from Python at a load average of about 130, one run each:

| Operation | Time |
| --- | --- |
| `send`; `settle`; `query`; `query` with `json` (medians of 200) | 8.0; 8.3; 0.4; 1.7 ms |
| 100,000 entries; results; results with `decode`; an owner's results | 0.54; 0.95; 1.3; 1.4 s. The command line's `results` took 1.1 s. |
| 10,000 concurrent `settle` calls in asyncio | 1.8 s |
| `trace` of 20,000 hops with their times | 0.58 s |
| `transfer_owner` with 1,000 controlled processes | 2.8 s |
| `compute_usage` over 132,000 slots | 0.73 s. `veract audit` took 1.4 s. |

`scripts/check-python.sh` took 31 s after a partial build of the tests, with PyO3 already compiled. It recompiled no dependency.
