#!/usr/bin/env bash
# Runs the Python client's tests and tutorial on local clusters, after scripts/check-python.sh.
# VERACT_BINARY names the binary, by default that of the dev profile.
set -euo pipefail
cd "$(dirname "$0")/.."
VERACT_BINARY=$(realpath "${VERACT_BINARY:-${CARGO_TARGET_DIR:-target}/debug/veract}")
export VERACT_BINARY PYTHONPATH="$PWD/target/python"
# Without site-packages, an import that the package does not declare fails.
python3 -S -m unittest discover --start-directory sdk/python/tests
scripts/test-tutorial.sh docs/python.md
