# shellcheck shell=bash
# Sourced by scripts that compile guests. Puts the pinned wasm32 toolchain first on PATH.
#
# GUEST_RUST_BIN names a directory with that toolchain's cargo and rustc. The default is rustup's.

guest_rust_version=1.96.0

if [[ -z "${GUEST_RUST_BIN:-}" ]]; then
  if ! guest_rustc=$(RUSTUP_AUTO_INSTALL=0 rustup which --toolchain "$guest_rust_version" rustc 2> /dev/null); then
    echo "Rust $guest_rust_version is missing. Set GUEST_RUST_BIN, or run:" >&2
    echo "  rustup toolchain install $guest_rust_version --target wasm32-unknown-unknown" >&2
    exit 2
  fi
  GUEST_RUST_BIN=$(dirname "$guest_rustc")
fi
export PATH="$GUEST_RUST_BIN:$PATH"

if [[ "$(rustc --version)" != "rustc $guest_rust_version "* ]]; then
  echo "expected rustc $guest_rust_version in $GUEST_RUST_BIN, found $(rustc --version)" >&2
  exit 2
fi
