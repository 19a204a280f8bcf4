#!/usr/bin/env bash
# Builds engine.wasm and parser.wasm in sdk/javascript-guest, which the `veract` binary embeds.
#
# Usage: scripts/build-javascript-engine.sh [--check] [engine | parser]
#   --check  Lint the source, and compare the built modules with the committed ones instead of replacing them.
#
# GUEST_CLANG_BIN names a directory with clang-21 and llvm-ar-21 of the version below. By default
# micromamba installs them. The output depends on the compiler versions and on nothing else.
set -euo pipefail

clang_version=21.1.8
repository=$(cd "$(dirname "$0")/.." && pwd)
is_check=false names=()
for argument; do
  case "$argument" in
    --check) is_check=true ;;
    engine | parser) names+=("$argument") ;;
    *) echo "usage: $0 [--check] [engine | parser]" >&2; exit 2 ;;
  esac
done
((${#names[@]} > 0)) || names=(engine parser)
# shellcheck source=scripts/guest-toolchain.sh
source "$repository/scripts/guest-toolchain.sh"

major_version=${clang_version%%.*}
if [[ -z "${GUEST_CLANG_BIN:-}" ]]; then
  prefix="${XDG_CACHE_HOME:-$HOME/.cache}/veract/clang-$clang_version"
  GUEST_CLANG_BIN=$prefix/bin
  [[ -x "$GUEST_CLANG_BIN/llvm-ar-$major_version" ]] || micromamba create --quiet --yes --prefix "$prefix" \
    --channel conda-forge "clang-$major_version=$clang_version" "llvm-tools-$major_version=$clang_version"
fi
clang=$GUEST_CLANG_BIN/clang-$major_version
if [[ "$("$clang" -dumpversion)" != "$clang_version" ]]; then
  echo "expected clang $clang_version in $GUEST_CLANG_BIN, found $("$clang" -dumpversion)" >&2
  exit 2
fi

build_directory=$(cd "$(mktemp -d)" && pwd -P)
trap 'rm -rf "$build_directory"' EXIT
unset RUSTFLAGS CARGO_ENCODED_RUSTFLAGS CARGO_INCREMENTAL CARGO_TARGET_DIR CFLAGS TARGET_CFLAGS
export CC_wasm32_unknown_unknown=$clang AR_wasm32_unknown_unknown=$GUEST_CLANG_BIN/llvm-ar-$major_version
# Small functions recurse deeper, and keep the engine within the limits of the optimizing compiler.
export CFLAGS_wasm32_unknown_unknown="-I$build_directory/engine/quickjs -fno-ident -Os -fno-inline-functions"

# Cargo has checked the package against the lock file as it vendored it.
edit_quickjs() {
  local package=vendor/rquickjs-sys
  sed -f quickjs/edits.sed "$package/quickjs/quickjs.c" |
    awk -v table=quickjs/opcode-groups.h -f quickjs/group-opcodes.awk > edited.c
  mv edited.c "$package/quickjs/quickjs.c"
  echo "{\"files\":{},$(grep -o '"package":"[0-9a-f]*"' "$package/.cargo-checksum.json")}" > checksum.json
  mv checksum.json "$package/.cargo-checksum.json"
}

for name in "${names[@]}"; do
  module=sdk/javascript-guest/$name.wasm
  tar -C "$repository/sdk/javascript-guest" --exclude=target -cf - "$name" | tar -C "$build_directory" -xf -
  cd "$build_directory/$name"
  cargo vendor --quiet --locked --respect-source-config vendor
  [[ $name != engine ]] || edit_quickjs
  cat >> .cargo/config.toml <<< '[source]
crates-io.replace-with = "edited"
edited.directory = "vendor"'
  cargo build --quiet --locked --release \
    --config "target.wasm32-unknown-unknown.rustflags=['--remap-path-prefix=$build_directory=build']"

  built=target/wasm32-unknown-unknown/release/veract_javascript_$name.wasm
  if ! $is_check; then
    install -m 644 "$built" "$repository/$module"
    echo "$module: $(wc -c < "$built") bytes"
  elif cmp -s "$built" "$repository/$module"; then
    (cd "$repository/sdk/javascript-guest/$name" && cargo fmt --all --check)
    cargo clippy --quiet --locked --workspace -- -D warnings
  else
    echo "$module differs from its source: run scripts/build-javascript-engine.sh" >&2
    exit 1
  fi
done
