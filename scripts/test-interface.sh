#!/usr/bin/env bash
# Builds a new project with an interface description, as docs/interfaces.md says, and checks that the
# SDK's derives refuse what an interface cannot describe, or an upgrade could lose. VERACT_BINARY names the executable.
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

#[derive(Serialize, Deserialize, Lossless, Clone)]
enum Tree<T> {
    Branch(Vec<usize>),
    Leaf(T),
}

#[derive(Serialize, Deserialize, Lossless)]
#[allow(dead_code)]
struct Index {
    tree: Tree<(ProcessId, [u8; 4])>,
    tickets: std::ops::Range<u64>,
    #[lossless(unchecked)]
    #[serde(skip)]
    cache: std::cell::OnceCell<u64>,
}
RUST
cargo build --quiet --release
"$veract" interface target/wasm32-unknown-unknown/release/described.wasm |
  grep --fixed-strings '{"limits": map [[char, u64], ...]}'

cp src/lib.rs valid.rs

# Applies a Perl substitution to the valid source, and requires an error that contains the text.
expect_compile_error() {
  perl -p -e "$1" valid.rs > src/lib.rs
  cargo build --quiet --release 2> errors && { echo "this must not compile: $1" >&2; exit 1; }
  grep --fixed-strings -- "$2" errors
}

expect_compile_error 's/^    #\[serde\(default\)\]/#[serde(skip)]/' '#[serde(skip)]` changes the encoding'
expect_compile_error 's/^    total: u64/#[serde(skip)] $&/' '#[serde(skip)]` can lose a value'
expect_compile_error 's/^    Leaf/#[serde(untagged)] $&/' '#[serde(untagged)]` can lose a value'
expect_compile_error 's/^    tree/#[serde(flatten)] $&/' '#[serde(flatten)]` can lose a value'
expect_compile_error 's/Deserialize, Lossless, Clone/Deserialize/' 'could lose a part of `Tree<'
expect_compile_error 's/Deserialize, Lossless\)/Deserialize)/' 'could lose a part of `Tally`'
for call in 'writer.serialize(\&Loan { debt: 7 })' 'reader.deserialize::<Loan>()'; do
  expect_compile_error "s/^veract_guest::export_interface/
    #[derive(Serialize, Deserialize)] struct Loan { #[serde(skip)] debt: u8 }
    fn copy_loan(writer: \&mut StateWriter, reader: \&mut StateReader) { _ = $call; } \$&/" \
    'could lose a part of `Loan`'
done
expect_compile_error 's/ops::Range/$&Inclusive/' 'could lose a part of `std::ops::RangeInclusive<u64>`'
expect_compile_error 's/^    total: u64,/$& #[serde(default)] next: Option<Box<Tally>>,/; s/total: 0 /total: 0, next: None /' \
  'STATE_TYPE_MUST_NOT_BE_RECURSIVE'
