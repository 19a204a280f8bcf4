#!/usr/bin/env bash
# Writes a compatibility fixture: usage is create-fixture.sh NEW_DIRECTORY [BUILD_DIRECTORY].
# BUILD_DIRECTORY holds veract, veract-blackbox and examples/seal_store; the default is a new debug
# build. Add a fixture for each release that changes a format, and never regenerate an old one.
# REPLICATION_FACTOR sets that parameter, and SUBMIT_OPTIONS are passed to `veract dispute submit`.
# EXTRA_EXAMPLES names further examples to upload.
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
export VERACT_NETWORK=network.toml VERACT_KEY=client.key VERACT_NO_AUDITOR=1

# Sends SIGKILL to the named nodes at once, and gives them time to release their ports.
kill_nodes() {
  local name pids=()
  for name in "$@"; do
    pids+=("$(< "data/$name.pid")")
  done
  kill -KILL "${pids[@]}"
  sleep 1
}

# Moves the write-ahead logs' blocks into segments, during a restart of the network.
seal_stores() {
  local name
  veract cluster down --dir .
  for name in storage-{0..2}; do
    "$build_directory/examples/seal_store" "nodes/$name/node.toml"
  done
  veract cluster up --dir .
}

replication_parameter=${REPLICATION_FACTOR:+, replication_factor = $REPLICATION_FACTOR}
cat > inventory.toml << END
admission = "open"
nodes = [
  { role = "storage", hosts = ["127.0.0.1"], port = 11860, count = 3 },
  { role = "scheduler", hosts = ["127.0.0.1"], port = 11866, count = 2 },
  { role = "compute", hosts = ["127.0.0.1"], port = 11870, count = 4 },
]
parameters = { lane_count = 2, shard_count = 2, checkpoint_slots = 16$replication_parameter }
END
veract network init inventory.toml --out .
veract key generate --out client.key
trap 'veract cluster down --dir .' EXIT
veract cluster up --dir .

# A restore of the whole network, which records a recovery.
veract spawn example:counter --wait
veract cluster down --dir .
for name in storage-{0..2}; do
  veract backup --config "nodes/$name/node.toml" --out "backups/$name"
done
rm -r data
for config in nodes/storage-*/node.toml; do
  veract restore backups/* --config "$config"
  veract network accept-data-loss --config "$config" --yes
done
mkdir backup-files
cp backups/storage-0/backup.{toml,node} data/storage-0/backup.accepted backup-files
rm -r backups
veract cluster up --dir .
veract network set-site "site=$(cd nodes && echo * | tr ' ' ,)"

# A lane writes its first admission snapshot after 32 MiB. This one has a change of controller.
successor=$(veract key generate --out successor.key --json | jq --raw-output .public_key)
controlled=$(veract spawn example:stress --controller self)
veract set-controller "$controlled" "$successor"
for _ in {1..32}; do
  veract send "$controlled" --wait --data "send-bytes 1048576 self"
done
until (($(find data -name snapshot | wc --lines) == 3)); do
  veract send "$controlled" --wait
done
seal_stores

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

# An upgrade by a process, and checkpoints with deferred messages and with messages before a spawn.
child=$(veract spawn example:stress --controller "$first")
module=$(veract results --module example:stress --json | jq --raw-output --slurp '.[0].module')
veract send "$first" --wait --data "upgrade $child $module"
unspawned=${first:0:8}$(printf '%040d' 1)
resumed=$(veract spawn example:counter --wait --json | jq --raw-output .process)
veract pause "$resumed"
veract send "$second" --data "fanout 20 $resumed; fanout 20 $unspawned"
until (($(veract log "$resumed" --json | wc --lines) == 21)); do
  sleep 1
done
veract resume "$resumed"

# The registry lists these builds, although their spawns fail.
for name in ${EXTRA_EXAMPLES:-}; do
  veract spawn "example:$name"
done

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
  # A client that waits for the result would publish a proof of its own.
  veract send "$first" --data "relay 1 $second"
  sleep 1
  for process in "$first" "$second"; do
    veract dispute check "$process" --unit compute-0 --out fraud.proof || true
    [[ ! -e fraud.proof ]] || break 2
  done
done
read -ra submit_options <<< "${SUBMIT_OPTIONS:-}"
veract dispute submit fraud.proof "${submit_options[@]}"
kill "$dishonest_pid"
veract network drain-node scheduler-1
# Compute units publish checkpoints and cursors in the background.
sleep 3
seal_stores

# These blocks stay in the write-ahead log.
relay=$(veract spawn example:stress --wait --json | jq --raw-output .process)
message=$(veract send "$first" --wait --data "relay 4 $second $first" --out message.assignment --json |
  jq --raw-output .message_id)
veract dispute export "$first" --out process.bundle
veract dispute export --message "$message" --out cascade.bundle
states=$(for process in "$first" "$second" "$upgraded" "$child"; do
  veract verify "$process" --json | jq '{process, slot, state_root}'
done)
waiting_states=$(for process in "$resumed" "$unspawned"; do
  veract verify "$process" --json | jq '{process, slot, state_root}'
done | jq --slurp .)
# All storage nodes are killed during this cascade.
open_cascade=$(veract send "$relay" --data "relay 200" --json | jq --raw-output .message_id)
kill_nodes storage-{0..2}
veract cluster down --dir .
trap - EXIT
jq --slurp --arg paused "$paused" --arg open_cascade "$open_cascade" --arg process "$controlled" \
  --arg controller "$successor" --argjson waiting_states "$waiting_states" \
  '{created_at: (now | ceil), states: ., paused_process: $paused, $open_cascade, $waiting_states,
    snapshot: {$process, $controller}}' \
  <<< "$states" > expected.json
echo "generations: $(cat nodes/storage-*/node.log | grep --count 'starting a generation')"

# In a copy, the storage nodes lose the first segment of the snapshot's lane, and accept that.
lane=$(basename "$(dirname data/storage-0/lane-*/snapshot)")
copy=$(mktemp --directory)
cp --archive . "$copy"
(
  cd "$copy"
  trap 'veract cluster down --dir .; rm -r "$copy"' EXIT
  rm data/storage-*/"$lane"/segments/0000000000.segment
  veract cluster up --dir . --timeout 5 || true
  until cp "data/storage-0/$lane/accepted-losses" "$OLDPWD"; do
    for config in nodes/storage-*/node.toml; do
      veract network accept-data-loss --config "$config" --yes || true
    done
    sleep 1
  done
)

# The key of the administrator stays, so that a test can add lanes.
rm -f client.key successor.key data/*.pid data/*/store.lock nodes/*/node.log
# Git would omit the empty directories of these caches.
rm -rf data/compute-*/states
# Removes the preallocated space, except for more zeros than a record can end in.
perl -0777 -pi -e 's/(?<!\0)(\0{4096})\0*+\z/$1/' data/storage-*/wal/*.wal
