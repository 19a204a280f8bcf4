#!/usr/bin/env bash
# Shows that the simulator's checks can fail. Each patch in scripts/mutations removes one safety
# mechanism from a copy of the tree, and a simulation must then report the broken promise.
# With SEED_COUNT set, it also prints how many of that many random seeds pass under each patch.
set -euo pipefail
cd "$(dirname "$0")/.."
unset RUST_BACKTRACE

# The dependencies are those that `cargo test --workspace` builds. Cargo hashes the wrapper into the
# file names of workspace crates, so a mutated artifact is never mistaken for one of the real tree.
export CARGO_BUILD_BUILD_DIR="$PWD/target" CARGO_TARGET_DIR="$PWD/target/mutations"
export RUSTC_WORKSPACE_WRAPPER=/usr/bin/env
copy_directory=$(mktemp --directory)
trap 'rm -rf "$copy_directory"' EXIT
git ls-files -z --cached --others --exclude-standard | xargs -0 cp --parents --target-directory "$copy_directory"
cd "$copy_directory"

# The tests are short, so optimization would cost more time than it saves.
run_tests() {
  cargo test --quiet --locked --config profile.dev.opt-level=0 --workspace --test simulation -- "$@" 2>&1
}

# Patch name, test name, and the pattern of the expected violation. Crates come before their
# dependencies, so that the reversal of a patch rebuilds nothing that the next patch does not.
mutations=(
  "fork-confirmation message_from_a_lost_block P3: (result is|replay)"
  "blocks-before-vote cut_gets_no_vote_from_a_replica_that_lacks P1: node .* voted without block"
  "fsync-before-vote assignment_survives_immediate_power_loss P1: node .* lost it in a restart"
  "restart-gate empty_disk_and_lagging_replica P1: node .* committed a fork"
  "cut-closure message_from_a_lost_block P4: certified before its premise"
  "fencing proposal_that_arrives_after_a_failover_is_refused P1: certified under a replaced grant"
  "channel-deduplication storage_refuses_repeated P4: scheduled twice"
)

mapfile -t test_names < <(printf '%s\n' "${mutations[@]}" | cut -d' ' -f2)
run_tests "${test_names[@]}"

for mutation in "${mutations[@]}"; do
  read -r name test_name violation <<< "$mutation"
  patch --quiet -p1 < "scripts/mutations/$name.patch"
  if output=$(run_tests "$test_name") || ! report=$(grep -m1 -oE "$violation" <<< "$output"); then
    printf '%s\n%s: NOT caught, expected "%s"\n' "$output" "$name" "$violation"
    exit 1
  fi
  echo "$name: caught ($report)"
  if [[ -n "${SEED_COUNT:-}" ]]; then
    cargo run --quiet -p veract-sim --features signature-cache -- --count "$SEED_COUNT" --jobs 4 2> /dev/null |
      tail -n1 || true
  fi
  patch --quiet -p1 --reverse < "scripts/mutations/$name.patch"
done
