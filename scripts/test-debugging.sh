#!/usr/bin/env bash
# Checks that `veract test` explains the failures of a guest that the pinned Rust compiler built.
# Capturing `println!` depends on names in its standard library. VERACT_BINARY names the executable.
set -euo pipefail
cd "$(dirname "$0")/.."
veract=$(realpath "${VERACT_BINARY:-target/debug/veract}")
source scripts/guest-toolchain.sh
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
"$veract" new "$directory/faults" > /dev/null
cd "$directory/faults"

cat > src/lib.rs << 'RUST'
use std::hint::black_box;

use veract_guest::{Context, Process, Result, export_process};

struct Faults;

#[inline(never)]
fn fill_memory() {
    black_box(vec![1_u8; 1_500_000_000]);
}

impl Process for Faults {
    fn init(_context: &Context, _payload: &[u8]) -> Result<Self> {
        println!("constant line");
        Ok(Self)
    }

    fn handle_message(&mut self, _context: &Context, payload: &[u8]) -> Result {
        eprintln!("length {:*>3}", payload.len());
        match payload {
            b"memory" => fill_memory(),
            _ => _ = black_box(std::time::SystemTime::now()),
        }
        Ok(())
    }
}

export_process!(Faults);
RUST
cat > scenario.toml << 'TOML'
modules = { main = "target/wasm32-unknown-unknown/release/faults.wasm" }
steps = [
  { spawn = "faults", module = "main" },
  { send = "faults", data = "memory", expect_trap = "out of memory" },
  { send = "faults", data = "clock" },
]
TOML
cargo build --quiet --release
"$veract" test > output 2>&1 && { echo "the last step must fail" >&2; exit 1; }
for expected in "log     constant line" "log     length **6" "step 3 failed" "time not implemented on this platform" \
  "use \`Context::timestamp_us\`" "in veract_handle" "OWN FUEL"; do
  grep --quiet --fixed-strings "$expected" output || { cat output; echo "missing: $expected" >&2; exit 1; }
done
"$veract" test --json > output.json 2> /dev/null || true
grep --quiet --fixed-strings '"function":"faults::fill_memory"' output.json
