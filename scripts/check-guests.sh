#!/usr/bin/env bash
# Checks everything that needs a guest compiler: lints, the committed modules and the tutorial.
set -euo pipefail
cd "$(dirname "$0")/.."

(
  source scripts/guest-toolchain.sh
  cd examples
  cargo fmt --all --check
  cargo clippy --quiet --locked -- -D warnings
)
scripts/build-examples.sh --check
scripts/test-tutorial.sh
