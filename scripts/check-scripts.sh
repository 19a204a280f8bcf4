#!/usr/bin/env bash
# Lints the shell scripts, and lints and type-checks the Python ones.
set -euo pipefail
cd "$(dirname "$0")/.."

source scripts/script-tools.sh
"$tool_directory/bin/shellcheck" --external-sources --severity warning .ci/run scripts/*.sh
"$tool_directory/bin/ruff" check --no-cache scripts examples/indexer
"$tool_directory/bin/mypy" --strict --cache-dir "$tool_directory/cache" scripts/*.py examples/indexer/*.py
