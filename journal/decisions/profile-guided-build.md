# A build with profile-guided optimization

## Problem

The profile of a node is flat, so a better layout and inlining of all code was the one remedy that could help every role. A prototype on `aefc3b0d` took 327, 309 and 317 µs per message
against 350, settled bids in 28 / 36 ms at p50 / p99 against 32 / 40, and peaked at 279,000, 285,000 and 269,000 messages/s against 250,000.

## Result

**The build fails, so its gain on today's code is not measured.** `scripts/build-with-profile.sh` ran once, at `8a63ef41` with Rust 1.95.0, on a 32-core machine
that also made three other builds at the lowest priority.

| Step | Outcome |
| --- | --- |
| The instrumented build | 5 min 26 s |
| Training with `bench market`, `single` and `state` | All three succeeded. |
| The merged profile | 43 MB, for 165,294 functions. It has counts of the scheduler's code, so stopped nodes do write theirs. |
| The build that uses it | `rustc` died of SIGSEGV, with `-Cprofile-use` and thin LTO. |
| All steps, until that crash | 8 min 55 s, and 78 minutes of CPU time |

Only the end of the failed command was kept. It has jemalloc's library path, so the crate was probably the executable's, in which LTO runs. The cause is unknown.
Not tried: a second run, a larger `RUST_MIN_STACK`, a build without LTO, and another compiler.

The script should also check two things once it builds. The training never runs wasmi, whose dispatch [needs tail calls](ci-time.md) that the optimizer may omit, so a JavaScript build must be tested.
And `cluster down` kills the auditor, which therefore writes no counts.

## Why `cargo build` does not use it

| Option | Verdict |
| --- | --- |
| A committed profile | It would be stale after each change, since a changed function loses its counts, and each version adds 43 MB before compression. |
| The flag in the repository's configuration | `-Cprofile-use` needs an absolute path in `RUSTFLAGS`, and `cargo install --git` [reads no configuration](install-speed.md) from the repository. |
| **A script that records a new profile** | It costs two full builds and a local cluster, and needs `rustup component add llvm-tools`. |

The script is removed until it works. The commit "Add a build with profile-guided optimization" has it. Every figure in [the manual](../../docs/performance.md) is from a plain release build.
