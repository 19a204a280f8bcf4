# CI time

`.ci/run` took 17 min 46 s on 32 idle cores. Its stages ran in sequence: Clippy took 2 min 4 s, the test
build 2 min 42 s, and one test binary 5 min 7 s. Wasmtime was compiled three times, because the tutorial's
binary, the tests and the mutation check each had other features or another target directory. Removing
builds also helps on two cores, where concurrency does not.

| Change | Effect |
| --- | --- |
| The tutorial and the TypeScript tests use the binary of the test build | One build less. `cargo check` still covers the binary without test features |
| The mutation check shares the test build's dependencies, and does not optimize the workspace | One build less. Five mutations took 66 s and 142 CPU-seconds on a loaded machine |
| Clippy does not optimize macros and build scripts | Not measured by itself |
| Lints, guest builds, TypeScript unit tests and the mutation check run beside the test build | Not measured by itself |

With these, a clean clone of `27ed767` took 8 min 34 s on 32 cores, including the downloads, and beside another build for its
first half. The parallel stages took 282 s.

Tests on real clusters still run one binary at a time with no build beside them, since they have timeouts.

A shared build directory could let a mutated artifact pass for a real one: Cargo identifies workspace
crates by relative path, and compares modification times. A no-op `RUSTC_WORKSPACE_WRAPPER` changes the
file names of workspace crates only.

## From 27 to 14 minutes

By `aefc3b0d` a run took 1,648 s again. It ran 65 test binaries, three tutorials and 31 TypeScript files one after another, and most of those leave the cores idle.

One crate, `veract-client`, compiled five ways at once on a loaded machine, with an empty incremental cache:

| Options | CPU-seconds |
| --- | --- |
| `opt-level=2`, the development profile | 111 |
| `opt-level=1` | 98 |
| `opt-level=2`, `lto=off` | 61 |
| `opt-level=1`, `lto=off` | 59 |
| `opt-level=0` | 16 |

The guess was that level 1 would halve the time. It saves a tenth. The cost was the ThinLTO that Cargo runs within each crate even under `lto = false`. Level 0 for the command line alone was not tried:
the async functions of the client and the node are compiled in the crate that awaits them, and cluster tests have timeouts.

| Change | Its own effect |
| --- | --- |
| `default-members`: a release build links only `veract` | 62 to 38 CPU-minutes, and 212 to 170 s, one build each on an idle machine, although the product gained two crates |
| `lto = "off"` in development | 45% of the crate above. After a one-line change to the scheduler, compute or storage, `veract` and the simulator's and operations' tests rebuild in 7 to 8 s. |
| `scripts/run-tests.py` runs deterministic binaries eight at a time, beside the mutation check | 207 s, the time of the simulator's binary. The others, with 89 s of mutations, fit beside it. |
| Rust's timed suites, the tutorials and two TypeScript files at a time run side by side | 274 s, where those three stages took 248, 55 and 274 s |

A fresh clone of `eb29c8f8` took 14 min 0 s on 32 cores, with the toolchains and crates downloaded: 447 s to build and run the deterministic checks, 274 s for clusters, and 112 s for large inputs. No test was removed.
The simulator's longest tests and the TypeScript files are the next limits.

**What failed.** Without LTO, wasmi's handlers lost their tail calls, and the VM's and JavaScript's tests overflowed the stack. One codegen unit for that crate restores them. A release build ran an endless
top-level loop for 16 s without an overflow. wasmi's `portable-dispatch` would not depend on the optimizer, but JavaScript builds run on it and already miss their time target, so it was not tried.
The one unit for `curve25519-dalek` is a precaution, and was not measured.

`cargo-nextest` was not used: it runs each test in its own process, and the limit on concurrent clusters is a counter within one.
