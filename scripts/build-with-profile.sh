#!/usr/bin/env bash
# Builds `veract` with profile-guided optimization, as target/profiled/veract.
# Usage: scripts/build-with-profile.sh [PROFILE]
# Without PROFILE it records one from benchmarks on a local cluster, as target/profiled/veract.profdata.
# With Rust 1.95, rustc crashed in the build that uses the profile (journal/profile-guided-build.md).
set -euo pipefail
profile=${1:+$(realpath "$1")}
cd "$(dirname "$0")/.."
unset VERACT_NETWORK
host=$(rustc --print host-tuple)
output_directory=$(realpath --canonicalize-missing "${CARGO_TARGET_DIR:-target}/profiled")

# An explicit target keeps the flag from build scripts and macros.
build_executable() {
  RUSTFLAGS="${RUSTFLAGS:-} $1" cargo build --locked --release --package veract --target "$host" \
    --target-dir "$output_directory/build"
  install "$output_directory/build/$host/release/veract" "$2"
}

stop_cluster() {
  [[ ! -d "$work_directory/cluster" ]] || "$work_directory/veract" cluster down --dir "$work_directory/cluster"
}

record_profile() {
  local merger veract=$work_directory/veract cluster=$work_directory/cluster
  merger=$(rustc --print sysroot)/lib/rustlib/$host/bin/llvm-profdata
  if [[ ! -x "$merger" ]]; then
    echo "$merger is missing. Run: rustup component add llvm-tools" >&2
    exit 2
  fi
  build_executable "-Cprofile-generate=$work_directory/counts" "$veract"
  "$veract" cluster up --dir "$cluster"
  # Instrumented nodes are several times slower.
  local options=(--network "$cluster/network.toml" --seed 1 --duration 10 --timeout 300)
  local rate=$((300 * $(nproc)))
  "$veract" bench market "${options[@]}" --processes 20000 --rate "$rate" --query-rate $((rate / 10))
  "$veract" bench single "${options[@]}" --rate "$rate"
  "$veract" bench state "${options[@]}" --state-mib 16
  # A process writes its counts when it exits.
  stop_cluster
  rm -r "$cluster"
  "$merger" merge --output "$profile" "$work_directory/counts"
}

mkdir -p "$output_directory"
if [[ -z "$profile" ]]; then
  profile=$output_directory/veract.profdata
  work_directory=$(mktemp -d)
  trap 'stop_cluster; rm -rf "$work_directory"' EXIT
  record_profile
fi
build_executable "-Cprofile-use=$profile" "$output_directory/veract"
