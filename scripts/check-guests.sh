#!/usr/bin/env bash
# Lints the example guests, and compares the committed modules and the JavaScript engine with their source.
set -euo pipefail
cd "$(dirname "$0")/.."

(
  source scripts/guest-toolchain.sh
  cd examples
  cargo fmt --all --check
  cargo clippy --quiet --locked -- -D warnings
)
scripts/build-examples.sh --check
scripts/build-javascript-engine.sh --check
