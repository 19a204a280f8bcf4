#!/usr/bin/env bash
# Builds a new project with an interface description, as docs/interfaces.md says, and checks that the
# SDK's derive is the one in use. VERACT_BINARY names the executable.
set -euo pipefail
cd "$(dirname "$0")/.."
veract=$(realpath "${VERACT_BINARY:-target/debug/veract}")
source scripts/guest-toolchain.sh
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
"$veract" new "$directory/described" > /dev/null
cd "$directory/described"
cargo add --quiet postcard-schema@0.2 --features derive
cargo add --quiet veract-guest --path vendor/veract-guest --features interface,serde
cat >> src/lib.rs << 'RUST'

#[derive(Deserialize, postcard_schema::Schema)]
#[allow(dead_code)]
struct Command<T> {
    #[serde(default)]
    limits: std::collections::BTreeMap<char, T>,
}

veract_guest::export_interface! { message: Command<u64>, }
RUST
cargo build --quiet --release
"$veract" interface target/wasm32-unknown-unknown/release/described.wasm |
  grep --fixed-strings '{"limits": map [[char, u64], ...]}'

perl -pi -e 's/^    #\[serde\(default\)\]/    #[serde(skip)]/' src/lib.rs
cargo build --quiet --release 2> errors && { echo "a skipped field must not compile" >&2; exit 1; }
grep --fixed-strings '#[serde(skip)]` changes the encoding' errors
