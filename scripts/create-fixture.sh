#!/usr/bin/env bash
# Writes a compatibility fixture: usage is create-fixture.sh NEW_DIRECTORY [BUILD_DIRECTORY].
# BUILD_DIRECTORY holds veract, veract-blackbox and examples/seal_store; the default is a new debug
# build. Add a fixture for each release that changes a format, and never regenerate an old one.
# See docs/formats.md.
set -euo pipefail
repository=$(realpath "$(dirname "$0")/..")
if (($# < 2)); then
  cargo build --manifest-path "$repository/Cargo.toml" --workspace --bins --example seal_store
fi
build_directory=$(realpath "${2:-${CARGO_TARGET_DIR:-$repository/target}/debug}")
PATH="$build_directory:$PATH"
mkdir "$1"
cd "$1"
export VERACT_NETWORK=network.toml VERACT_KEY=client.key

# Sends SIGKILL to the named nodes at once, and gives them time to release their ports.
kill_nodes() {
  local name pids=()
  for name in "$@"; do
    pids+=("$(< "data/$name.pid")")
  done
  kill -KILL "${pids[@]}"
  sleep 1
}

cat > inventory.toml << 'END'
admission = "open"
nodes = [
  { role = "storage", hosts = ["127.0.0.1"], port = 11860, count = 3 },
  { role = "scheduler", hosts = ["127.0.0.1"], port = 11866, count = 2 },
  { role = "compute", hosts = ["127.0.0.1"], port = 11870, count = 4 },
]
parameters = { lane_count = 2, shard_count = 2, checkpoint_slots = 16 }
END
veract network init inventory.toml --out .
veract key generate --out client.key
trap 'veract cluster down --dir .' EXIT
veract cluster up --dir .
first=$(veract spawn example:stress --scheduler scheduler-0 --data "grow 24")
second=$(veract spawn example:stress --scheduler scheduler-1)
upgraded=$(veract spawn example:counter --controller self)
paused=$(veract spawn example:counter --wait --json | jq --raw-output .process)
for command in "relay 40 $second $first" "dirty 3" "trap failure" "recurse 1000000" \
  "spawn $(printf '%064d' 0) inherit" "timer 1000 dirty 1"; do
  veract send "$first" --wait --data "$command"
done

# An upgrade, and policy records of an owner and of the administrator.
veract send "$upgraded" --wait
veract upgrade "$upgraded" example:counter
veract send "$upgraded" --wait
veract pause "$first"
veract resume "$first"
veract pause "$paused" --key administrator.key
veract policy bound "$second" --payload-bytes 4096

# The loss of a lane leader starts a generation.
for name in storage-{0..2}; do
  kill_nodes "$name"
  veract send "$first" --wait --data "relay 2 $second $first"
  veract cluster up --dir .
done

# A fraud proof against a compute unit, and its conviction.
kill_nodes compute-0
veract-blackbox node --config nodes/compute-0/node.toml --behavior false-execution 2>> nodes/compute-0/node.log &
dishonest_pid=$!
sleep 2
for _ in {1..10}; do
  veract send "$first" --wait --data "relay 1 $second"
  for process in "$first" "$second"; do
    veract dispute check "$process" --unit compute-0 --out fraud.proof || true
    [[ ! -e fraud.proof ]] || break 2
  done
done
veract dispute submit fraud.proof
kill "$dishonest_pid"
veract network drain-node scheduler-1
# Compute units publish checkpoints and cursors in the background.
sleep 3
veract cluster down --dir .
for name in storage-{0..2}; do
  "$build_directory/examples/seal_store" "nodes/$name/node.toml"
done

# These blocks stay in the write-ahead log.
veract cluster up --dir .
relay=$(veract spawn example:stress --wait --json | jq --raw-output .process)
message=$(veract send "$first" --wait --data "relay 4 $second $first" --out message.assignment --json |
  jq --raw-output .message_id)
veract dispute export "$first" --out process.bundle
veract dispute export --message "$message" --out cascade.bundle
states=$(for process in "$first" "$second" "$upgraded"; do
  veract verify "$process" --json | jq '{process, slot, state_root}'
done)
# All storage nodes are killed during this cascade.
open_cascade=$(veract send "$relay" --data "relay 200" --json | jq --raw-output .message_id)
kill_nodes storage-{0..2}
veract cluster down --dir .
trap - EXIT
jq --slurp --arg paused "$paused" --arg open_cascade "$open_cascade" \
  '{created_at: (now | ceil), states: ., paused_process: $paused, open_cascade: $open_cascade}' \
  <<< "$states" > expected.json
echo "generations: $(cat nodes/storage-*/node.log | grep --count 'starting a generation')"

rm -f administrator.key client.key data/*.pid data/*/store.lock nodes/*/node.log
# Removes the preallocated space, except for more zeros than a record can end in.
perl -0777 -pi -e 's/(?<!\0)(\0{4096})\0*+\z/$1/' data/storage-*/wal/*.wal
