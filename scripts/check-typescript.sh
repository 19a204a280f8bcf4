#!/usr/bin/env bash
# Installs the tools for the TypeScript package and the explorer, and runs the checks that need no
# cluster: types, lints, the committed explorer build and unit tests.
set -euo pipefail
cd "$(dirname "$0")/.."

if [[ -z "${CHROMIUM:-}" ]] && ! command -v chromium > /dev/null; then
  if [[ $EUID -ne 0 ]]; then
    echo "chromium is not on PATH; install it or set CHROMIUM" >&2
    exit 1
  fi
  apt-get update --quiet=2
  DEBIAN_FRONTEND=noninteractive apt-get install --quiet=2 --no-install-recommends chromium
fi

if grep --quiet '"resolved": "http' package-lock.json; then
  echo "package-lock.json must not name a registry host" >&2
  exit 1
fi
npm ci --ignore-scripts --no-audit --no-fund
npm run lint
npm run build --workspace explorer -- --check
npm test
