#!/usr/bin/env bash
# Installs the Python client with pip, from a wheel and from a git URL of the last commit, and settles
# messages with each. It compiles two release builds, so CI does not run it.
# VERACT_BINARY names the binary, by default that of the dev profile.
set -euo pipefail
repository=$(cd "$(dirname "$0")/.." && pwd)
binary=$(realpath "${VERACT_BINARY:-$repository/target/debug/veract}")
work_directory=$(mktemp -d)
cd "$work_directory"
trap '"$binary" cluster down --dir cluster || true; rm -rf "$work_directory"' EXIT

# The two builds share their dependencies.
export CARGO_TARGET_DIR=$work_directory/target
python3 -m pip wheel --quiet --wheel-dir wheels "$repository/sdk/python"
"$binary" cluster up --dir cluster --schedulers 1 --compute 3 --storage 3
git_url="git+file://$repository@$(git -C "$repository" rev-parse HEAD)#subdirectory=sdk/python"
for requirement in wheels/veract-*.whl "$git_url"; do
  python3 -m venv --clear python
  python/bin/pip install --quiet "$requirement"
  python/bin/python "$repository/sdk/python/examples/measure_stream.py" cluster/network.toml 1000 32
done
