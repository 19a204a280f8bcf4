#!/usr/bin/env bash
# Installs the tools for the TypeScript package, the explorer and deploy/, and runs the checks that
# need no cluster: types, lints, the committed explorer build and unit tests.
set -euo pipefail
cd "$(dirname "$0")/.."

missing_packages=()
[[ -n "${CHROMIUM:-}" ]] || command -v chromium > /dev/null || missing_packages+=(chromium)
PATH=$PATH:/usr/sbin command -v nginx > /dev/null || missing_packages+=(nginx-light)
{ command -v prometheus && command -v promtool; } > /dev/null || missing_packages+=(prometheus)
if ((${#missing_packages[@]} > 0)); then
  if [[ $EUID -ne 0 ]]; then
    echo "install these packages: ${missing_packages[*]} (CHROMIUM may name the browser)" >&2
    exit 1
  fi
  apt-get update --quiet=2
  DEBIAN_FRONTEND=noninteractive apt-get install --quiet=2 --no-install-recommends "${missing_packages[@]}"
fi

if grep --quiet '"resolved": "http' package-lock.json; then
  echo "package-lock.json must not name a registry host" >&2
  exit 1
fi
npm ci --ignore-scripts --no-audit --no-fund
npm run lint
npm run build --workspace explorer -- --check
npm test
