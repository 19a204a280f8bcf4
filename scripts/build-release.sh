#!/usr/bin/env bash
# Builds the release archive for this host, the npm tarball and their checksums.
# Usage: scripts/build-release.sh [OUTPUT_DIRECTORY]   (default: dist)
# VERACT_EXECUTABLE names a binary to package instead of a new release build.
set -euo pipefail
repository=$(cd "$(dirname "$0")/.." && pwd)
output_directory=$(realpath --canonicalize-missing "${1:-$repository/dist}")
executable=${VERACT_EXECUTABLE:+$(realpath "$VERACT_EXECUTABLE")}
cd "$repository"

if [[ -z "$executable" ]]; then
  cargo build --locked --release --package veract
  executable=${CARGO_TARGET_DIR:-target}/release/veract
fi
version=$("$executable" --version | cut -d ' ' -f 2)
name=veract-$version-$(rustc --print host-tuple)

staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
mkdir -p "$output_directory" "$staging_directory/$name/completions"
install --strip "$executable" "$staging_directory/$name/veract"
git ls-files -z README.md 'LICENSE-*' deploy ':!deploy/test' docs |
  xargs -0 cp --parents --target-directory "$staging_directory/$name"
for shell in bash fish zsh; do
  "$executable" completions "$shell" > "$staging_directory/$name/completions/veract.$shell"
done
tar --create --gzip --file "$output_directory/$name.tar.gz" --directory "$staging_directory" \
  --sort name --owner 0 --group 0 --numeric-owner --mtime "@$(git log -1 --format=%ct)" "$name"

[[ -d node_modules ]] || npm ci --ignore-scripts
npm_tarball=$(npm pack --silent --workspace sdk/typescript --pack-destination "$output_directory")

cd "$output_directory"
sha256sum "$name.tar.gz" "$npm_tarball" | tee SHA256SUMS
