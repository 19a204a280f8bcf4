#!/usr/bin/env bash
# Tests the TypeScript package, the explorer (in headless Chromium), deploy/ and the release packages
# against clusters. Run check-typescript.sh first.
set -euo pipefail
cd "$(dirname "$0")/.."

if [[ -z "${VERACT_EXECUTABLE:-}" ]]; then
  cargo build --locked --package veract
  VERACT_EXECUTABLE=${CARGO_TARGET_DIR:-target}/debug/veract
fi
export VERACT_EXECUTABLE
npm run test:cluster
scripts/check-packaging.sh
