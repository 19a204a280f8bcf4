#!/usr/bin/env bash
# Usage: scripts/test-tutorial.sh [PAGE]
#
# Runs the `sh` blocks of PAGE, by default docs/tutorial.md, in an empty directory outside the checkout.
# The output of a command that ends with `# prints: TEXT` must contain TEXT as whole words.
#
# VERACT_BINARY names the binary to test. By default the script builds it.
set -euo pipefail
repository=$(cd "$(dirname "$0")/.." && pwd)
cd "$repository"
page=${1:-docs/tutorial.md}

if [[ -z "${VERACT_BINARY:-}" ]]; then
  cargo build --quiet --package veract
  VERACT_BINARY="${CARGO_TARGET_DIR:-target}/debug/veract"
fi
source scripts/guest-toolchain.sh

work_directory=$(mktemp -d)
mkdir "$work_directory/bin"
cp "$VERACT_BINARY" "$work_directory/bin/veract"
export PATH="$work_directory/bin:$PATH"
unset VERACT_NETWORK CARGO_TARGET_DIR RUSTFLAGS
export VERACT_KEY="$work_directory/client.key"
veract key generate --out "$VERACT_KEY" > /dev/null
remove_work_directory() {
  for directory in "$work_directory"/{.,tally}/.veract/cluster; do
    veract cluster down --dir "$directory" &> /dev/null || true
  done
  rm -rf "$work_directory"
}
trap remove_work_directory EXIT

expect_output() {
  local output
  output=$(cat)
  echo "$output"
  grep --quiet --fixed-strings --word-regexp -- "$1" <<< "$output" || {
    echo "expected the output to contain: $1" >&2
    return 1
  }
}

commands=$(sed -n '/^```sh$/,/^```$/{/^```/!p;}' "$page" | sed "s/ *# prints: \(.*\)/ | expect_output '\1'/")
cd "$work_directory"
eval "$commands"

# The TypeScript verifier must reproduce the tutorial's bundles too. It needs `npm ci`.
tutorial_directory=$PWD
cd "$repository"
for level in full segment; do
  grep --quiet -- "--out $level.bundle" "$page" || continue
  npx --no tsx sdk/typescript/test/support/verify-bundle.ts "$tutorial_directory/.veract/cluster/network.toml" \
    "$tutorial_directory/$level.bundle" | expect_output "$level 1"
done
echo "The tutorial's commands succeeded."
