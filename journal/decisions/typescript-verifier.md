# A second verifier, in TypeScript

**Problem.** "Anyone can check" meant "anyone who trusts the Rust binary". A second implementation also
tests whether the specification is complete. All timings here come from a heavily shared machine.

## What the specification lacked

The protocol, VM and proof-file code was written from `docs/spec` before reading its Rust counterpart,
and passed every vector and golden log on its first run. The client was written from the gateway's
handlers, with a look at the Rust client. Comparing the two implementations afterwards found four gaps
that no vector covered, all now specified:

- which committees a client may count, and that convicted signers do not count;
- that registered keys are validated like signing keys;
- that a conviction of a storage member is refused, not merely without effect;
- that a verifier must validate the original module. An invalid one can name the appended fuel global
  and become valid by the rewrite.

One wrong guess went the other way: the first draft refused repeated deliveries inside a bundle. Neither
the specification nor Rust does, so the verifiers would have disagreed. Only online replay checks that.

## The rewrite

The options were to download the rewritten module and trust it, to check it against the original, or to
redo it. Trusting it lets a gateway choose the result. Checking needs the same parser as rewriting. So
the verifier rewrites, and the golden logs pin the bytes.

## Rollback

JavaScript has no dirty-page tracking. A copy before every transaction would move over 1 MiB per slot for
a Rust guest, and was not built. Instrumenting stores would leave the specified rewrite. The guest keeps a
snapshot and a redo log instead, so a success copies nothing, and no transaction runs more than twice.

## The worker's stack

Stack overflows replayed correctly in Node, so we assumed that they would in the explorer. The browser
test showed otherwise. With the limit of 65,536 stack units lifted, the stress guest reached:

| Where | Stack units at the engine's own overflow |
| --- | --- |
| Node 20 | 125,880 |
| Chromium page | 124,704 |
| Chromium worker | 63,748 |
| Chromium worker, through `WebAssembly.promising` | 121,050 |

One such message would have left a process without a verdict in the browser. Falling back to the page's
thread would freeze it, so guest calls use `WebAssembly.promising` where it exists. That made
transactions asynchronous.

## Signatures

WebCrypto does not promise ZIP-215, but whatever its cofactorless equation accepts, the cofactored one
accepts too. It therefore goes first, and a JavaScript ZIP-215 check decides its refusals. An auction
bundle of 19,999 slots and 5,235 signatures took 10.4 s with JavaScript alone (one run), and 1.41, 1.12
and 1.09 s with WebCrypto. Rust took 0.14 s. The remaining profile is flat: waiting for signatures,
SHA-256, encoding and garbage collection take about a tenth each. A checkpoint interval in about a second
is enough for a button, so it was not optimized further.

## The page

A saved copy must work from `file:`, where a page cannot load a worker from a second file. The explorer
is therefore one file whose script starts itself as the worker, with its content security policy in a
`meta` element. A proof file names its network but holds no genesis, so a network id alone cannot verify
it. The node embeds its genesis in the page, and the user's id decides whether it counts.

## Differential runs

Beyond the test suite, both verifiers gave the same verdict on the bundles of the 60 busiest processes of
one `bench market` run (12,374 slots), and both refused each of 340 single-bit changes to one of them.
