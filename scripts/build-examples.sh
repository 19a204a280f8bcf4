#!/usr/bin/env bash
# Builds the example processes into examples/modules. It needs Rust for wasm32, and npm.
#
# Usage: scripts/build-examples.sh [--check]
#   --check  Compare the built modules with the committed ones instead of replacing them.
#
# The output depends on the compiler versions and on nothing else in the environment.
set -euo pipefail

repository=$(cd "$(dirname "$0")/.." && pwd)
case "${1:-}" in
  "" | --check) ;;
  *) echo "usage: $0 [--check]" >&2; exit 2 ;;
esac
# shellcheck source=scripts/guest-toolchain.sh
source "$repository/scripts/guest-toolchain.sh"

# Cargo hashes the absolute path of a dependency outside the workspace into symbol names, which
# changes the order of functions. So build a copy that has the SDK inside the workspace.
build_directory=$(cd "$(mktemp -d)" && pwd -P)
trap 'rm -rf "$build_directory"' EXIT
mkdir "$build_directory/sdk"
tar -C "$repository/examples" --exclude=target --exclude=node_modules -cf - . | tar -C "$build_directory" -xf -
cp -R "$repository/sdk/rust-guest" "$build_directory/sdk/"
# As a member, the SDK would add its tests' dependencies to the lock file.
sed '/^\[dev-dependencies\]/,$d' "$repository/sdk/rust-guest/Cargo.toml" > "$build_directory/sdk/rust-guest/Cargo.toml"
sed 's|"\.\./sdk/|"sdk/|' "$repository/examples/Cargo.toml" > "$build_directory/Cargo.toml"
cd "$build_directory"

# Panic messages contain source paths, so give the registry directories a fixed name.
unset RUSTFLAGS CARGO_ENCODED_RUSTFLAGS CARGO_INCREMENTAL
cargo metadata --locked --format-version 1 > /dev/null
remap_flags=""
for registry in "${CARGO_HOME:-$HOME/.cargo}"/registry/src/*; do
  remap_flags+="'--remap-path-prefix=$registry=registry',"
done
cargo build --quiet --locked --release --target-dir target \
  --config "target.wasm32-unknown-unknown.rustflags=[$remap_flags]"

(cd assemblyscript && npm ci --silent && npm run --silent build)

exit_code=0
for built in target/wasm32-unknown-unknown/release/*.wasm assemblyscript/target/*.wasm; do
  module="examples/modules/$(basename "$built" | tr _ -)"
  if [[ "${1:-}" != --check ]]; then
    install -m 644 "$built" "$repository/$module"
    echo "$module: $(wc -c < "$built") bytes"
  elif ! cmp -s "$built" "$repository/$module"; then
    echo "$module differs from its source: run scripts/build-examples.sh" >&2
    exit_code=1
  fi
done
exit "$exit_code"
