#!/usr/bin/env bash
# Builds the Python package into target/python, lints it, and checks its types and stubs.
#
# The native module is built with the features and the profile of the workspace's tests, so it reuses
# their dependencies. scripts/check-python-packaging.sh installs the package with pip.
set -euo pipefail
cd "$(dirname "$0")/.."

# The example gives dependencies the features that they have in tests.
PYO3_BUILD_EXTENSION_MODULE=1 cargo build --locked --workspace --features veract-python/extension \
  --lib --example measure_stream
rm -rf target/python
cp -R sdk/python/python target/python
cp "${CARGO_TARGET_DIR:-target}/debug/libveract_native.so" target/python/veract/_native.abi3.so

source scripts/script-tools.sh
export MYPYPATH=sdk/python/python PYTHONPATH=target/python MYPY_CACHE_DIR="$tool_directory/python-cache"
"$tool_directory/bin/ruff" check --no-cache sdk/python
"$tool_directory/bin/mypy" --strict --python-version 3.10 sdk/python/python sdk/python/examples sdk/python/tests/typed_usage.py
"$tool_directory/bin/stubtest" veract._native
