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
