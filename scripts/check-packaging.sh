#!/usr/bin/env bash
# Uses the packages outside the checkout: runs the demo from the release archive, and places and
# verifies a bid with the npm tarball.
# The binary comes from `cargo install --git` of the last commit, unless VERACT_EXECUTABLE is set.
set -euo pipefail
repository=$(cd "$(dirname "$0")/.." && pwd)
export VERACT_EXECUTABLE=${VERACT_EXECUTABLE:+$(realpath "$VERACT_EXECUTABLE")}
unset VERACT_NETWORK
work_directory=$(mktemp -d)
cd "$work_directory"

remove_work_directory() {
  [[ ! -d cluster ]] || release/veract cluster down --dir cluster
  rm -rf "$work_directory"
}
trap remove_work_directory EXIT

if [[ -z "$VERACT_EXECUTABLE" ]]; then
  cargo install --locked --git "file://$repository" --root installed veract
  VERACT_EXECUTABLE=$work_directory/installed/bin/veract
  "$VERACT_EXECUTABLE" demo
fi

# journal/decisions/install-speed.md explains how the backend gets into a build without flags.
if [[ $(uname -m) == x86_64 ]] && ! grep --quiet --text spec_avx512ifma "$VERACT_EXECUTABLE"; then
  echo "$VERACT_EXECUTABLE lacks the AVX-512 backend of curve25519-dalek" >&2
  exit 1
fi

"$repository/scripts/build-release.sh" packages
(cd packages && sha256sum --check SHA256SUMS)
mkdir release
tar --extract --file packages/veract-*.tar.gz --strip-components 1 --directory release
release/veract demo

echo '{ "private": true, "type": "module" }' > package.json
npm install --no-audit --no-fund ./packages/veract-sdk-*.tgz
cp node_modules/@veract/sdk/examples/place-bid.js .
release/veract cluster up --dir cluster --schedulers 1 --compute 3 --storage 3
node place-bid.js cluster/network.toml
