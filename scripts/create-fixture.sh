#!/usr/bin/env bash
# Writes a compatibility fixture with this build: usage is create-fixture.sh NEW_DIRECTORY.
# Add one for each new format version, and never regenerate an old one. See docs/formats.md.
set -euo pipefail
repository=$(realpath "$(dirname "$0")/..")
cargo build --manifest-path "$repository/Cargo.toml" --bin veract --example seal_store
PATH="${CARGO_TARGET_DIR:-$repository/target}/debug:$PATH"
mkdir "$1"
cd "$1"
export VERACT_NETWORK=network.toml VERACT_KEY=client.key

cat > inventory.toml << 'END'
admission = "open"
nodes = [
  { role = "storage", hosts = ["127.0.0.1"], port = 11860 },
  { role = "scheduler", hosts = ["127.0.0.1"], port = 11862, count = 2 },
  { role = "compute", hosts = ["127.0.0.1"], port = 11866, count = 3 },
]
parameters = { lane_count = 2, shard_count = 2, checkpoint_slots = 16 }
END
veract network init inventory.toml --out .
veract key generate --out client.key
trap 'veract cluster down --dir .' EXIT
veract cluster up --dir .
first=$(veract spawn example:stress --scheduler scheduler-0 --data "grow 24")
second=$(veract spawn example:stress --scheduler scheduler-1)
# A lane writes its first snapshot after 32 MiB.
for _ in {1..33}; do
  veract send "$second" --wait --data "send-bytes 1048576 self"
done
for command in "relay 40 $second $first" "dirty 3" "trap failure" "recurse 1000000" \
  "spawn $(printf '%064d' 0) inherit" "timer 1000 dirty 1"; do
  veract send "$first" --wait --data "$command"
done
veract network drain-node scheduler-1
# Compute units publish checkpoints and cursors in the background.
sleep 3
veract cluster down --dir .
"$(dirname "$(command -v veract)")/examples/seal_store" nodes/storage-0/node.toml

# These blocks stay in the write-ahead log.
veract cluster up --dir .
veract send "$first" --wait --data "relay 4 $second $first" --out message.assignment
veract dispute export "$first" --out process.bundle
for process in "$first" "$second"; do
  veract verify "$process" --json | jq '{process, slot, state_root}'
done | jq --slurp '{created_at: (now | ceil), states: .}' > expected.json
veract cluster down --dir .
trap - EXIT

rm administrator.key client.key data/*.pid data/*/store.lock nodes/*/node.log
# Removes the preallocated space, except for more zeros than a record can end in.
perl -0777 -pi -e 's/(?<!\0)(\0{4096})\0*+\z/$1/' data/storage-0/wal/*.wal
