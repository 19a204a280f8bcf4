# The speed of an installed binary

## Problem

curve25519-dalek compiles its AVX-512 backend only under a `--cfg` flag, which `.cargo/config.toml` supplied. `cargo install --git` reads no
configuration from the repository, so its binary checked signatures with AVX2.

## Options

| Option | Verdict |
| --- | --- |
| Document `RUSTFLAGS` | What the last release did. The default stays slow. |
| `rustflags` in the manifest's profile | Unstable in Cargo 1.95. |
| Target features for the whole binary | The same flags, and it would not start on other processors. |
| A fork of the crate with another build script | Tens of thousands of lines of cryptography to keep current, for one line. |
| **`[patch]` its build dependency `rustc_version`, and emit the flag from there** | 40 lines. `--git` applies patches, and no other crate uses that one. |

The replacement asserts that only this build script calls it, so a second user fails the build with the cause. It emits nothing on other
architectures, or if the user has chosen a backend. `scripts/check-packaging.sh` looks for the backend in the binary. Remove the crate once
curve25519-dalek compiles that backend by default.

## Figures

`cargo install --locked --git REPOSITORY veract-protocol --example measure_primitives`, run alternately three times on a busy AMD EPYC machine with
AVX-512 IFMA. Each figure is the fastest of 200 repetitions, in µs per signature, under 240 keys.

| Build | Single | Batch of 20 | Batch of 60 |
| --- | --- | --- | --- |
| Before | 28.4, 31.7, 31.1 | 17.6, 19.6, 18.4 | 17.1, 18.5, 18.3 |
| Before, with the checkout's flag | 19.6, 19.2, 23.7 | 13.2, 14.8, 13.1 | 12.9, 15.5, 13.1 |
| Now, without a flag | 19.5, 18.9, 18.9 | 13.1, 12.8, 13.1 | 13.1, 12.9, 12.6 |
